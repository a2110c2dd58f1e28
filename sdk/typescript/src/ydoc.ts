/** Yjs documents without a provider. Yjs is an optional dependency of this entry point, so it is loaded on first use. */
import type * as Y from "yjs";
import { BivaneError } from "./errors.ts";
import type { Page } from "./protocol.ts";
import { guardRootFormats } from "./yjs/internals.ts";

/** Returns a Y.Doc with the content of `page`, which starts at the beginning of its document. */
export async function decodeYDoc(
  page: Pick<Page, "snapshot" | "edits">,
  options?: { gc: boolean },
): Promise<Y.Doc> {
  const { Doc, applyUpdate } = await importYjs();
  const doc = new Doc(options);
  guardRootFormats(doc);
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

/** What a function has done to a Y.Doc. */
export interface RecordedUpdates {
  /** Undefined if it has not changed the root. */
  update?: Uint8Array;
  /** The content that it has written into subdocuments, at any depth. */
  subdocuments: { guid: string; update: Uint8Array; keepDeleted: boolean }[];
}

/** Calls `change` with `doc`, whose subdocuments are empty. */
export async function recordUpdates(
  doc: Y.Doc,
  change: (doc: Y.Doc) => unknown,
): Promise<RecordedUpdates> {
  const { mergeUpdates, encodeStateAsUpdate } = await importYjs();
  const updates: Uint8Array[] = [];
  doc.on("update", (update) => updates.push(update));
  await change(doc);
  const subdocuments = listSubdocuments(doc)
    .filter(({ store }) => store.clients.size > 0)
    .map((subdoc) => ({
      guid: subdoc.guid,
      update: encodeStateAsUpdate(subdoc),
      keepDeleted: !subdoc.gc,
    }));
  return { update: updates.length > 0 ? mergeUpdates(updates) : undefined, subdocuments };
}

function listSubdocuments(doc: Y.Doc): Y.Doc[] {
  return [...doc.subdocs].flatMap((subdoc) => [subdoc, ...listSubdocuments(subdoc)]);
}

export async function importYjs(): Promise<typeof Y> {
  // Bundlers accept a missing package only inside a try block.
  try {
    return await import("yjs");
  } catch (cause) {
    throw new BivaneError("invalid_request", "this method needs the package yjs", { cause });
  }
}
