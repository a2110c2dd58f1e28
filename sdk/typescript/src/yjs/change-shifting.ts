/**
 * Moves an insertion or a deletion that starts and ends within surrogate pairs one code unit to the left, if
 * that gives the same text. An editor makes such a change before an emoji with an equal high surrogate. That
 * emoji must keep its IDs, or concurrent edits would double it or fail to delete it.
 */
import * as Y from "yjs";
import { IdSet } from "./id-set.ts";
import { getContent, splitText } from "./text-items.ts";
import {
  convertFromDeleteSet,
  convertToDeleteSet,
  getTransactionChanges,
  iterateStructs,
} from "./updates.ts";

/** The surrogates as they were inserted. Yjs has replaced those of a divided pair. */
export interface OriginalSurrogates {
  getOriginalPair(ids: Y.ID[]): string | undefined;
  /** Takes the halves of the pairs that a shift has made whole. */
  restorePairs(halves: Y.ID[]): void;
}

/** Must run before anything observes or encodes `transaction`, or changes the Y.Doc again. */
export function shiftChanges(transaction: Y.Transaction, originals: OriginalSurrogates): void {
  const { insertions, deletions } = getTransactionChanges(transaction);
  for (const [struct] of [...iterateStructs(transaction.doc, insertions)]) {
    if (struct instanceof Y.Item && !struct.deleted) shiftInsertion(transaction, struct, originals);
  }
  for (const [client, , end] of deletions)
    shiftDeletion(transaction, Y.createID(client, end - 1), originals);
}

function shiftInsertion(
  transaction: Y.Transaction,
  item: Y.Item,
  originals: OriginalSurrogates,
): void {
  const { left, right: low } = item;
  const content = getContent(item);
  if (
    !content ||
    !left ||
    !low ||
    left.deleted ||
    low.deleted ||
    !/^[\udc00-\udfff]/.test(content.str)
  )
    return;
  const halves = createPairIds(left.lastId);
  const pair = originals.getOriginalPair(halves);
  if (!pair || !Y.compareIDs(low.id, halves[1]) || !content.str.endsWith(pair[0]!)) return;

  const high = splitOffItem(transaction, halves[0]);
  const text = item.parent as Y.Text;
  item.left = high.left;
  item.origin = high.left?.lastId ?? null;
  item.right = high;
  item.rightOrigin = high.id;
  if (high.left) high.left.right = item;
  else text._start = item;
  high.left = item;
  high.right = low;
  low.left = high;
  content.str = pair[0]! + content.str.slice(0, -1);
  originals.restorePairs(halves);
  text._searchMarker?.splice(0);
}

/** `lastId` is the last ID of a range that `transaction` has deleted. */
function shiftDeletion(
  transaction: Y.Transaction,
  lastId: Y.ID,
  originals: OriginalSurrogates,
): void {
  const keptHalves = createPairIds(lastId);
  const keptPair = originals.getOriginalPair(keptHalves);
  if (!keptPair) return;
  const low = Y.getItem(transaction.doc.store, keptHalves[1]);
  if (low.deleted || !Y.compareIDs(low.left?.lastId ?? null, lastId)) return;
  let { left } = low;
  while (left && (left.deleted || !left.countable)) left = left.left;
  if (!left) return;
  const removedHalves = createPairIds(left.lastId);
  if (originals.getOriginalPair(removedHalves)?.[0] !== keptPair[0]) return;
  const { client, clock } = left.lastId;
  const deletions = convertFromDeleteSet(transaction.deleteSet);
  if (!deletions.hasRange(client, clock + 1, clock + 2)) return;

  splitOffItem(transaction, removedHalves[0]).deleted = true;
  splitOffItem(transaction, lastId).deleted = false;
  const keptIds = new IdSet();
  keptIds.addRange(lastId.client, lastId.clock, lastId.clock + 1);
  deletions.addRange(client, clock, clock + 1);
  transaction.deleteSet.clients = convertToDeleteSet(deletions.subtract(keptIds)).clients;
  originals.restorePairs([...removedHalves, ...keptHalves]);
  (low.parent as Y.Text)._searchMarker?.splice(0);
}

function createPairIds(highId: Y.ID): [high: Y.ID, low: Y.ID] {
  return [highId, Y.createID(highId.client, highId.clock + 1)];
}

/** Returns the text item that starts at `id`. */
function splitOffItem(transaction: Y.Transaction, id: Y.ID): Y.Item {
  splitText(transaction, id);
  return Y.getItem(transaction.doc.store, id);
}
