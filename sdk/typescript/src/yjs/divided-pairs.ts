/** Yjs turns both halves of a surrogate pair into U+FFFD when an edit divides it, and an undo does not bring them back. */
import * as Y from "yjs";
import { IdSet } from "./id-set.ts";
import { convertToDeleteSet } from "./updates.ts";

/** A character of two code units, and the ID of the first. */
export interface SurrogatePair {
  id: Y.ID;
  character: string;
}

/** Returns the pairs in the visible text of `doc`. */
export function listSurrogatePairs(doc: Y.Doc): SurrogatePair[] {
  return [...doc.store.clients.values()].flat().flatMap((struct) => {
    if (!(struct instanceof Y.Item && struct.content instanceof Y.ContentString)) return [];
    if (struct.deleted) return [];
    const { client, clock } = struct.id;
    return Array.from(struct.content.str.matchAll(/[\u{10000}-\u{10ffff}]/gu), (match) => ({
      id: Y.createID(client, clock + match.index),
      character: match[0],
    }));
  });
}

/** Replaces the halves of each of `pairs` that has been divided, or the copies that an undo has made of them, with the character. */
export function repairSurrogatePairs(doc: Y.Doc, pairs: SurrogatePair[]): void {
  doc.transact((transaction) => {
    for (const { id, character } of pairs) {
      const item = Y.getItem(doc.store, id);
      if ((item.content as Y.ContentString).str[id.clock - item.id.clock] === character[0])
        continue;
      const [left, second] = [id, Y.createID(id.client, id.clock + 1)].map((halfId) =>
        isolateCopy(transaction, halfId),
      ) as [Y.Item, Y.Item];
      if (left.deleted || second.deleted) continue;
      const { right, parent, lastId } = left;
      const newId = Y.createID(doc.clientID, Y.getState(doc.store, doc.clientID));
      const content = new Y.ContentString(character);
      const repaired = new Y.Item(
        newId,
        left,
        lastId,
        right,
        right?.id ?? null,
        parent,
        null,
        content,
      );
      repaired.integrate(transaction, 0);
      left.delete(transaction);
      second.delete(transaction);
    }
  });
}

/** Returns an item that holds only the code unit `id`, or its last copy. */
function isolateCopy(transaction: Y.Transaction, id: Y.ID): Y.Item {
  const { store } = transaction.doc;
  const item = Y.getItem(store, id);
  const { redone } = item;
  if (redone)
    return isolateCopy(
      transaction,
      Y.createID(redone.client, redone.clock + id.clock - item.id.clock),
    );
  const ids = new IdSet();
  ids.addRange(id.client, id.clock, id.clock + 1);
  // This function splits the items at the boundaries of any set of IDs.
  Y.iterateDeletedStructs(transaction, convertToDeleteSet(ids), () => {});
  return Y.getItem(store, id);
}
