/** Adapts the stacks of a Y.UndoManager to the surrogate pairs that SurrogateRepair has given new IDs. */
import * as Y from "yjs";
import { Changes, IdSet } from "./id-set.ts";
import { prepareLinks, type Link } from "./redone-links.ts";
import { splitText } from "./text-items.ts";
import { convertFromDeleteSet, iterateStructs, convertToDeleteSet } from "./updates.ts";

type StackItem = Y.UndoManager["undoStack"][number];

/** The joins of one Y.Doc. A join deletes two halves, and inserts the pair that they form. */
export class JoinHistory {
  private readonly joins: Changes[] = [];
  private readonly allChanges = new Changes();
  /**
   * Yjs orders the content of a restored type by `redone`, so a join after an undo must continue that link.
   * A high half has none, because deleted text may lie between it and the pair.
   */
  private readonly lowHalfLinks: Link[] = [];

  constructor(private readonly doc: Y.Doc) {}

  /** Must run in the transaction of the join. `restoredIds` are the insertions of the undo that caused it. */
  recordJoin(halves: Y.ID[], pair: Y.ID, restoredIds: IdSet): void {
    const join = new Changes();
    for (const { client, clock } of halves) join.deletions.addRange(client, clock, clock + 1);
    join.insertions.addRange(pair.client, pair.clock, pair.clock + 2);
    this.joins.push(join);
    // The transaction may also delete formatting.
    const deletions = convertFromDeleteSet(this.doc._transaction!.deleteSet);
    this.allChanges.addAll(new Changes(join.insertions, deletions));
    if (!join.deletions.subtract(restoredIds).isEmpty) return;
    this.lowHalfLinks.push([halves[1]!, Y.createID(pair.client, pair.clock + 1)]);
  }

  /** Must run before an undo manager pops `stack` in `transaction`. Returns the IDs that it may restore. */
  prepareUndo(transaction: Y.Transaction, stack: StackItem[]): IdSet {
    const restoredIds = new IdSet();
    if (this.joins.length === 0) return restoredIds;
    for (const item of this.correctStack(stack)) {
      const { insertions, deletions } = getChanges(item);
      restoredIds.addAll(deletions.subtract(insertions));
      for (const [client, ...boundaries] of [...insertions, ...deletions]) {
        for (const clock of boundaries) splitText(transaction, Y.createID(client, clock));
      }
    }
    prepareLinks(transaction, this.lowHalfLinks, restoredIds);
    return restoredIds;
  }

  /** Corrects and returns the items that the undo manager may pop. It stops at the first with an effect. */
  private correctStack(stack: StackItem[]): StackItem[] {
    for (let index = stack.length - 1; index >= 0; index--) {
      const [item, previous] = [stack[index]!, stack[index - 1]];
      const changes = getChanges(item);
      if (previous && changes.subtract(this.allChanges).isEmpty) {
        // A join belongs to the change that has divided the pair.
        addChanges(previous, changes);
        stack.splice(index, 1);
        continue;
      }
      const visibleIds = this.findVisibleText(changes.insertions);
      if (visibleIds.isEmpty) continue;
      addChanges(item, new Changes(visibleIds));
      return stack.slice(index);
    }
    return stack;
  }

  /** Returns the present IDs of the text that was inserted as `insertions`, unless it is deleted. */
  private findVisibleText(insertions: IdSet): IdSet {
    const [visitedIds, visibleIds] = [new IdSet(), new IdSet()];
    const visitCopies = (ids: IdSet) => {
      while (!ids.isEmpty) {
        visitedIds.addAll(ids);
        const copies = new IdSet();
        for (const [struct, start, end] of iterateStructs(this.doc, ids)) {
          if (!(struct instanceof Y.Item && struct.content instanceof Y.ContentString)) continue;
          const { id, deleted, redone } = struct;
          if (!deleted) visibleIds.addRange(id.client, start, end);
          if (!redone) continue;
          const offset = redone.clock - id.clock;
          copies.addRange(redone.client, start + offset, end + offset);
        }
        ids = copies;
      }
    };
    visitCopies(insertions);
    for (const join of this.joins) {
      if (join.deletions.subtract(visitedIds).isEmpty) visitCopies(join.insertions);
    }
    return visibleIds;
  }
}

function getChanges({ insertions, deletions }: StackItem): Changes {
  return new Changes(convertFromDeleteSet(insertions), convertFromDeleteSet(deletions));
}

function addChanges(item: StackItem, added: Changes): void {
  const changes = getChanges(item);
  changes.addAll(added);
  item.insertions = convertToDeleteSet(changes.insertions);
  item.deletions = convertToDeleteSet(changes.deletions);
}
