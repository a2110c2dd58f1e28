import * as Y from "yjs";
import type { IdSet } from "./id-set.ts";
import { iterateStructs } from "./updates.ts";

/**
 * Sets the origins of the items that an undo or a redo has just inserted to their real neighbours.
 * It must run before anything encodes them.
 *
 * When Y.UndoManager restores a type whose content it has restored before, it can give an item a
 * right origin that lies left of its origin. Other clients then order the same IDs differently.
 */
export function correctOrigins(doc: Y.Doc, insertions: IdSet): void {
  const inserted = new Set<Y.Item>();
  for (const [struct] of iterateStructs(doc, insertions)) {
    if (struct instanceof Y.Item && struct.parentSub === null) inserted.add(struct);
  }
  for (const parent of new Set(Array.from(inserted, (item) => item.parent))) {
    const items = Y.getTypeChildren(parent as Y.AbstractType<unknown>);
    for (const [item, left] of pairWithNeighbours(items, inserted)) {
      item.origin = left?.lastId ?? null;
    }
    for (const [item, right] of pairWithNeighbours(items.reverse(), inserted)) {
      item.rightOrigin = right?.id ?? null;
    }
  }
}

/** Yields each of `inserted` with the nearest one before it in `items` that existed before it. */
function* pairWithNeighbours(
  items: Y.Item[],
  inserted: Set<Y.Item>,
): Generator<[item: Y.Item, neighbour: Y.Item | undefined]> {
  const getRank = (item: Y.Item) => (inserted.has(item) ? item.id.clock : -1);
  const candidates: Y.Item[] = [];
  for (const item of items) {
    while (candidates.length > 0 && getRank(candidates.at(-1)!) >= getRank(item)) candidates.pop();
    if (inserted.has(item)) yield [item, candidates.at(-1)];
    candidates.push(item);
  }
}
