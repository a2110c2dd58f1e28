/** A set of Yjs IDs, as ranges of clocks for each client. */
export class IdSet {
  /** The rising boundaries of each client's ranges: a start, an exclusive end, a start, and so on. */
  private readonly boundaries = new Map<number, number[]>();

  get isEmpty(): boolean {
    return this.boundaries.size === 0;
  }

  /** Yields the maximal ranges, grouped by client and in the order of their clocks. */
  *[Symbol.iterator](): Generator<[client: number, start: number, end: number]> {
    for (const [client, clocks] of this.boundaries) {
      for (let index = 0; index < clocks.length; index += 2) {
        yield [client, clocks[index]!, clocks[index + 1]!];
      }
    }
  }

  hasRange(client: number, start: number, end: number): boolean {
    const clocks = this.boundaries.get(client) ?? [];
    const index = countBelow(clocks, start + 1);
    return index % 2 === 1 && end <= clocks[index]!;
  }

  addRange(client: number, start: number, end: number): void {
    if (start >= end) return;
    const clocks = this.boundaries.get(client);
    if (!clocks) return void this.boundaries.set(client, [start, end]);
    // A clock with an odd number of boundaries before it is within a range, or adjacent to one.
    const first = countBelow(clocks, start);
    const last = countBelow(clocks, end + 1);
    clocks.splice(first, last - first, ...(first % 2 ? [] : [start]), ...(last % 2 ? [] : [end]));
  }

  addAll(other: IdSet): void {
    for (const [client, start, end] of other) this.addRange(client, start, end);
  }

  /** Returns the IDs that `other` lacks, in time that is logarithmic in the size of `other`. */
  subtract(other: IdSet): IdSet {
    const result = new IdSet();
    for (const [client, start, end] of this) {
      const clocks = other.boundaries.get(client) ?? [];
      for (let clock = start, index = countBelow(clocks, start + 1); clock < end; index++) {
        const nextClock = Math.min(clocks[index] ?? end, end);
        if (index % 2 === 0) result.addRange(client, clock, nextClock);
        clock = nextClock;
      }
    }
    return result;
  }

  intersect(other: IdSet): IdSet {
    return this.subtract(this.subtract(other));
  }
}

/** The inserted and the deleted IDs of an update or a Y.Doc. They determine what it contains. */
export class Changes {
  constructor(
    readonly insertions = new IdSet(),
    readonly deletions = new IdSet(),
  ) {}

  get isEmpty(): boolean {
    return this.insertions.isEmpty && this.deletions.isEmpty;
  }

  addAll(other: Changes): void {
    this.insertions.addAll(other.insertions);
    this.deletions.addAll(other.deletions);
  }

  subtract({ insertions, deletions }: Changes): Changes {
    return new Changes(this.insertions.subtract(insertions), this.deletions.subtract(deletions));
  }
}

/** Returns the number of elements of the sorted `values` that are below `limit`. */
function countBelow(values: number[], limit: number): number {
  let [low, high] = [0, values.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    if (values[middle]! < limit) low = middle + 1;
    else high = middle;
  }
  return low;
}
