/** Prepares `redone`, the link from deleted text to its restored copy, for an undo or a redo. */
import * as Y from "yjs";
import { IdSet } from "./id-set.ts";
import { getContent, splitText } from "./text-items.ts";
import { iterateStructs } from "./updates.ts";

export type Link = [codeUnitId: Y.ID, copyId: Y.ID];

/** Corrects the links for `transaction`, which may restore `restoredIds`, and reverts them at its end. */
export function prepareLinks(
  transaction: Y.Transaction,
  addedLinks: Link[],
  restoredIds: IdSet,
): void {
  const { doc } = transaction;
  const linkedItems: Y.Item[] = [];
  for (const [id, copyId] of addedLinks) {
    splitText(transaction, id);
    splitText(transaction, Y.createID(id.client, id.clock + 1));
    const item = Y.getItem(doc.store, id);
    if (!getContent(item) || item.redone || restoredIds.hasRange(id.client, id.clock, id.clock + 1))
      continue;
    item.redone = copyId;
    linkedItems.push(item);
  }
  alignCopies(transaction);
  const links = new Map(findOriginals(doc).map((item) => [item, item.redone!]));
  doc.once("beforeObserverCalls", () => {
    for (const [item, copyId] of links) item.redone = copyId;
    for (const item of linkedItems) item.redone = null;
  });
  bypassInnerLinks(doc, links, restoredIds);
}

/**
 * Splits deleted text and its restored copies at the same offsets. Yjs takes the one item at `redone` for
 * the whole copy, and would otherwise restore text at a wrong position, or divide a pair.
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
    if (copy.parent === item.parent && (item.parent as Y.Text)._item?.deleted)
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
  const isOriginal = (struct: Y.Item | Y.GC): struct is Y.Item =>
    struct instanceof Y.Item && !!struct.redone && !!getContent(struct);
  return [...store.clients.values()].flatMap((structs) => structs.filter(isOriginal));
}
