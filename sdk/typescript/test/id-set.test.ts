import fc from "fast-check";
import { expect, test } from "vitest";
import { IdSet } from "../src/yjs/id-set.ts";

type Range = [client: number, start: number, end: number];

function listIds(ranges: Iterable<Range>): Set<string> {
  return new Set(
    [...ranges].flatMap(([client, start, end]) =>
      Array.from({ length: end - start }, (_, index) => `${client}:${start + index}`),
    ),
  );
}

function createIdSet(ranges: Range[]): IdSet {
  const ids = new IdSet();
  for (const range of ranges) ids.addRange(...range);
  return ids;
}

test("adds and subtracts like a set of single IDs, and keeps its ranges maximal", () => {
  const ranges = fc.array(fc.tuple(fc.nat(1), fc.nat(30), fc.nat(30)));
  const property = fc.property(ranges, ranges, (first, second) => {
    const difference = createIdSet(first).subtract(createIdSet(second));
    const removed = listIds(second);
    const expected = new Set([...listIds(first)].filter((id) => !removed.has(id)));
    expect(listIds(difference)).toEqual(expected);
    expect(difference.isEmpty).toBe(expected.size === 0);
    for (const [client, , end] of createIdSet(first)) {
      expect(listIds(first)).not.toContain(`${client}:${end}`);
    }
  });
  fc.assert(property, { seed: 1, numRuns: 1000 });
});
