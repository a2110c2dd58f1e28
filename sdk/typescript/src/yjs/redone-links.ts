/**
 * Corrects `redone`, the link from deleted text to its restored copy, for an undo or a redo. Without that, Y.UndoManager
 * drops or misplaces text that it has restored before, whatever its characters.
 */
import * as Y from "yjs";
import { IdSet } from "./id-set.ts";
import { getHoldingItem, listOpenTransactions } from "./internals.ts";
import { convertFromDeleteSet, convertToDeleteSet, iterateStructs } from "./updates.ts";

/** Must run before `transaction` changes anything. The links return to their own values at its end. */
export function prepareUndo(transaction: Y.Transaction): void {
  const { doc } = transaction;
  const origin: unknown = transaction.origin;
  // The observers of an earlier transaction have yet to read the links and the items.
  if (!(origin instanceof Y.UndoManager) || listOpenTransactions(doc).length > 1) return;
  const stack = origin.undoing ? origin.undoStack : origin.redoStack;
  const restoredIds = new IdSet();
  // Yjs pops items until one has an effect.
  for (const stackItem of stack.toReversed()) {
    const visibleIds = findVisibleText(doc, convertFromDeleteSet(stackItem.insertions));
    const insertions = convertFromDeleteSet(stackItem.insertions);
    const deletions = convertFromDeleteSet(stackItem.deletions);
    // Yjs follows only the first item of each copy, so the stack item gets the copies themselves.
    insertions.addAll(visibleIds);
    stackItem.insertions = convertToDeleteSet(insertions);
    restoredIds.addAll(deletions.subtract(insertions));
    for (const [client, ...boundaries] of [...insertions, ...deletions]) {
      for (const clock of boundaries) splitText(transaction, Y.createID(client, clock));
    }
    if (!visibleIds.isEmpty) break;
  }
  alignCopies(transaction);
  const links = new Map(findOriginals(doc).map((item) => [item, item.redone!]));
  doc.once("beforeObserverCalls", () => links.forEach((copyId, item) => (item.redone = copyId)));
  bypassInnerLinks(doc, links, restoredIds);
}

/** Returns the text among `ids`, and among their copies at any depth, that is not deleted. */
function findVisibleText(doc: Y.Doc, ids: IdSet): IdSet {
  const visibleIds = new IdSet();
  while (!ids.isEmpty) {
    const copies = new IdSet();
    for (const [struct, start, end] of iterateStructs(doc, ids)) {
      if (!isText(struct)) continue;
      const { id, deleted, redone } = struct;
      if (!deleted) visibleIds.addRange(id.client, start, end);
      if (redone)
        copies.addRange(
          redone.client,
          start + redone.clock - id.clock,
          end + redone.clock - id.clock,
        );
    }
    ids = copies;
  }
  return visibleIds;
}

/**
 * Splits deleted text and its restored copies at the same offsets. Yjs takes the one item at `redone` for
 * the whole copy, and would otherwise restore text at a wrong position.
 */
function alignCopies(transaction: Y.Transaction): void {
  const { doc } = transaction;
  const links = findOriginals(doc).map(({ id, redone, length }) => ({
    id,
    copyId: redone!,
    length,
  }));
  let splitCount: number;
  const copyBoundaries = (source: Y.ID, target: Y.ID, length: number) => {
    const ids = new IdSet();
    ids.addRange(source.client, source.clock, source.clock + length);
    for (const [, ...boundaries] of [...iterateStructs(doc, ids)]) {
      for (const clock of boundaries) {
        const id = Y.createID(target.client, target.clock + clock - source.clock);
        if (splitText(transaction, id)) splitCount++;
      }
    }
  };
  do {
    splitCount = 0;
    // The order alternates, because a split propagates in both directions through copies of copies.
    for (const { id, copyId, length } of links.reverse()) {
      copyBoundaries(id, copyId, length);
      copyBoundaries(copyId, id, length);
    }
  } while (splitCount > 0);
}

/**
 * Bypasses the links within each deleted type. Yjs restores text of such a
 * type after the copy of its left neighbour, but a neighbour's copy within that type may lie further left.
 * `keptIds` keep their links, which prevent a second restoration. The copies must be aligned.
 */
function bypassInnerLinks(doc: Y.Doc, links: Map<Y.Item, Y.ID>, keptIds: IdSet): void {
  const innerCopies = new Map<Y.Item, Y.Item>();
  for (const [item, copyId] of links) {
    const copy = Y.getItem(doc.store, copyId);
    if (
      copy.parent === item.parent &&
      getHoldingItem(item.parent as Y.AbstractType<unknown>)?.deleted
    )
      innerCopies.set(item, copy);
  }
  for (const [item, copyId] of links) {
    if (keptIds.hasRange(item.id.client, item.id.clock, item.id.clock + 1)) continue;
    if (innerCopies.has(item)) {
      item.redone = null;
      continue;
    }
    let copy = innerCopies.get(Y.getItem(doc.store, copyId));
    for (; copy; copy = innerCopies.get(copy)) item.redone = copy.id;
  }
}

function findOriginals({ store }: Y.Doc): Y.Item[] {
  const isOriginal = (struct: Y.Item | Y.GC): struct is Y.Item => isText(struct) && !!struct.redone;
  return [...store.clients.values()].flatMap((structs) => structs.filter(isOriginal));
}

function isText(struct: Y.Item | Y.GC): struct is Y.Item {
  return struct instanceof Y.Item && struct.content instanceof Y.ContentString;
}

/** Lets a text item start at `id`, and reports whether that needed a split. Yjs merges equal parts at the end of `transaction`. */
function splitText(transaction: Y.Transaction, id: Y.ID): boolean {
  const { store } = transaction.doc;
  if (id.clock >= Y.getState(store, id.client)) return false;
  const item = Y.getItem(store, id);
  if (!isText(item) || id.clock === item.id.clock) return false;
  const rightIds = new IdSet();
  rightIds.addRange(id.client, id.clock, item.id.clock + item.length);
  // This function splits the items at the boundaries of any set of IDs.
  Y.iterateDeletedStructs(transaction, convertToDeleteSet(rightIds), () => {});
  return true;
}
