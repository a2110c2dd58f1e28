import * as Y from "yjs";
import type { BivaneError } from "../errors.ts";
import { guardCaches } from "./cache-guard.ts";
import { guardRootFormats } from "./internals.ts";
import { prepareUndo } from "./redone-links.ts";
import { guardSurrogates } from "./surrogate-guard.ts";
import { correctOrigins } from "./undo-origins.ts";
import { getTransactionChanges } from "./updates.ts";

const guardedDocs = new WeakSet<Y.Doc>();

/**
 * Corrects the operations with which Yjs would damage `doc`, or give other clients different content. It lasts as long
 * as `doc`, because a change without a session is sent by the next one. `reportWarning` replaces that of an earlier call.
 */
export function guardContent(doc: Y.Doc, reportWarning: (error: BivaneError) => void): void {
  guardSurrogates(doc, reportWarning);
  if (guardedDocs.has(doc)) return;
  guardedDocs.add(doc);
  guardRootFormats(doc);
  guardCaches(doc);
  // A destroyed instance loses its listeners, and may be added again.
  doc.on("destroy", () => guardedDocs.delete(doc));
  doc.on("beforeTransaction", (transaction) => prepareUndo(transaction));
  doc.on("beforeObserverCalls", (transaction) => {
    if (transaction.origin instanceof Y.UndoManager)
      correctOrigins(doc, getTransactionChanges(transaction).insertions);
  });
}
