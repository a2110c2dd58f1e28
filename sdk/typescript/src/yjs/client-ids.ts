import * as random from "lib0/random";
import type * as Y from "yjs";
import { getHoldingItem, hasOpenTransaction } from "./internals.ts";

const guardedDocs = new WeakSet<Y.Doc>();
/** By root document, the client ID and the GUID of each subdocument instance that has written. */
const usedKeysByRoot = new WeakMap<Y.Doc, Set<string>>();

/**
 * Keeps two instances of one subdocument from writing under one client ID, in the whole tree that
 * `doc` is part of and for as long as it exists.
 *
 * Yjs gives every subdocument its parent's client ID. The empty instance that replaces an unloaded
 * or restored one would therefore repeat that one's IDs until its content has arrived. The first
 * writer keeps the parent's ID, by which editors recognise their own cursor.
 */
export function guardClientIds(doc: Y.Doc): void {
  guardDocument(findRoot(doc));
}

function findRoot(doc: Y.Doc): Y.Doc {
  const parent = (getHoldingItem(doc)?.parent as Y.AbstractType<unknown> | undefined)?.doc;
  return parent ? findRoot(parent) : doc;
}

function guardDocument(doc: Y.Doc): void {
  if (guardedDocs.has(doc)) return;
  guardedDocs.add(doc);
  // A destroyed instance loses its listeners, and may be added again.
  doc.on("destroy", () => guardedDocs.delete(doc));
  doc.on("destroy", () => guardRunningTransactions(doc));
  let claimedId: number | undefined;
  const getKey = () => `${doc.clientID}/${doc.guid}`;
  const claimClientId = () => {
    if (!getHoldingItem(doc) || doc.clientID === claimedId) return;
    const root = findRoot(doc);
    const usedKeys = usedKeysByRoot.get(root) ?? new Set();
    usedKeysByRoot.set(root, usedKeys);
    if (usedKeys.has(getKey())) doc.clientID = random.uint32();
    usedKeys.add(getKey());
    claimedId = doc.clientID;
  };
  if (doc.store.clients.has(doc.clientID)) claimClientId();
  doc.on("beforeTransaction", ({ local }) => {
    if (local) claimClientId();
  });
  // This precedes the event "subdocs", whose listeners may write already.
  doc.on("afterTransactionCleanup", ({ subdocsAdded }) => subdocsAdded.forEach(guardDocument));
  doc.subdocs.forEach(guardDocument);
}

/** The destroyed `doc` does not report the subdocuments that its running transactions add, so they get an unused ID. */
function guardRunningTransactions(doc: Y.Doc): void {
  if (!hasOpenTransaction(doc)) return;
  const [originalId, temporaryId] = [doc.clientID, random.uint32()];
  doc.clientID = temporaryId;
  queueMicrotask(() => {
    // QueueMetadata.yjsClientId must name the ID of the earlier changes.
    if (doc.clientID === temporaryId) doc.clientID = originalId;
  });
}
