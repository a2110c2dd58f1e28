/** Changes of text that the API of Y.Text cannot express. */
import * as Y from "yjs";
import { IdSet } from "./id-set.ts";
import { convertToDeleteSet } from "./updates.ts";

export function getContent(struct: Y.Item | Y.GC): Y.ContentString | undefined {
  const { content } = struct as Partial<Y.Item>;
  return content instanceof Y.ContentString ? content : undefined;
}

/**
 * Lets a text item start at `id`, and reports whether that needed a split. Unlike Yjs, it keeps the halves
 * of a pair. Yjs merges the parts again at the end of `transaction`, unless they then differ.
 */
export function splitText(transaction: Y.Transaction, id: Y.ID): boolean {
  const { store } = transaction.doc;
  if (id.clock >= Y.getState(store, id.client)) return false;
  const item = Y.getItem(store, id);
  const content = getContent(item);
  const offset = id.clock - item.id.clock;
  if (!content || offset === 0) return false;
  const { str } = content;
  const rightIds = new IdSet();
  rightIds.addRange(id.client, id.clock, item.id.clock + item.length);
  // This function splits the items at the boundaries of any set of IDs.
  Y.iterateDeletedStructs(transaction, convertToDeleteSet(rightIds), (right) => {
    content.str = str.slice(0, offset);
    getContent(right)!.str = str.slice(offset);
  });
  return true;
}

/**
 * Overwrites the code units `ids`, which start at `index`, in the running transaction. It keeps the
 * formatting of the last one, and returns the ID of `replacement`.
 */
export function replaceText(text: Y.Text, index: number, ids: Y.ID[], replacement: string): Y.ID {
  const transaction = text.doc!._transaction!;
  const { clientID, store } = transaction.doc;
  const id = Y.createID(clientID, Y.getState(store, clientID));
  const lastId = ids.at(-1)!;
  splitText(transaction, lastId);
  // Y.Text.insert would skip adjacent deleted text, which an undo would then restore on the wrong side.
  const right = Y.getItem(store, lastId);
  const { left } = right;
  const content = new Y.ContentString(replacement);
  const item = new Y.Item(id, left, left?.lastId ?? null, right, lastId, text, null, content);
  item.integrate(transaction, 0);
  text._searchMarker?.splice(0);
  text.delete(index, ids.length - 1);
  text.delete(index + replacement.length, 1);
  return id;
}
