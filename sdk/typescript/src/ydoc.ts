/** Yjs documents without a provider. Yjs is an optional dependency of this entry point, so it is loaded on first use. */
import type * as Y from "yjs";
import { BivaneError } from "./errors.ts";
import type { Page } from "./protocol.ts";

/** Returns a Y.Doc with the content of `page`, which starts at the beginning of its document. */
export async function decodeYDoc(
  page: Pick<Page, "snapshot" | "edits">,
  options?: { gc: boolean },
): Promise<Y.Doc> {
  const { Doc, applyUpdate } = await importYjs();
  const doc = new Doc(options);
  doc.transact(() => {
    for (const { seq, data } of page.snapshot ? [page.snapshot, ...page.edits] : page.edits) {
      try {
        if (data.length > 0) applyUpdate(doc, data);
      } catch (cause) {
        const message = `the content at seq ${seq} is not a Yjs update`;
        throw new BivaneError("invalid_yjs_document", message, { cause });
      }
    }
  });
  return doc;
}

/** Returns what `change` does to `doc` as one update, or undefined if it changes nothing. */
export async function recordUpdate(
  doc: Y.Doc,
  change: (doc: Y.Doc) => unknown,
): Promise<Uint8Array | undefined> {
  const { mergeUpdates } = await importYjs();
  const updates: Uint8Array[] = [];
  doc.on("update", (update) => updates.push(update));
  await change(doc);
  return updates.length > 0 ? mergeUpdates(updates) : undefined;
}

export async function importYjs(): Promise<typeof Y> {
  // Bundlers accept a missing package only inside a try block.
  try {
    return await import("yjs");
  } catch (cause) {
    throw new BivaneError("invalid_request", "this method needs the package yjs", { cause });
  }
}
