import { BivaneError, Client } from "@bivane/client";
import { YjsProvider, type YjsProviderState } from "@bivane/client/yjs";
import { Editor } from "@tiptap/core";
import { Collaboration } from "@tiptap/extension-collaboration";
import { CollaborationCaret } from "@tiptap/extension-collaboration-caret";
import { StarterKit } from "@tiptap/starter-kit";
import type { IndexeddbPersistence } from "y-indexeddb";
import * as Y from "yjs";
import { openCache } from "./cache.ts";

declare global {
  interface Window {
    /** For the browser's console and the test. */
    example: { editor: Editor; provider: YjsProvider; cache: IndexeddbPersistence };
  }
}

const parameters = new URLSearchParams(location.search);
const urls = parameters.has("url") ? parameters.getAll("url") : ["http://127.0.0.1:7400"];
const documentId = parameters.get("doc") ?? "tiptap-example";
const user = parameters.get("user") ?? "Guest";
const readOnly = parameters.has("readOnly");
const tokenUrl = parameters.get("tokenUrl");

// An invalid `doc` or `url` makes a constructor throw.
addEventListener("error", ({ error }) => {
  if (error instanceof BivaneError) document.querySelector("output")!.textContent = error.message;
});

const doc = new Y.Doc();
// The provider sends whatever the cache holds, so users who share a browser need their own caches.
const cache = openCache(JSON.stringify([user, documentId]), doc);
const client = new Client({ urls, subject: user, getToken: tokenUrl ? fetchToken : undefined });
const provider = new YjsProvider(client, documentId, doc, { readOnly });

provider.on("state", (state) => {
  document.querySelector("output")!.textContent = describeState(state);
});
provider.on("warning", (warning) => console.warn(warning.code, warning.message));
provider.on("error", ({ code }) => {
  if (code === "deleted") void cache.clearData();
});
addEventListener("beforeunload", (event) => {
  if (!readOnly && !provider.state.isSaved) event.preventDefault();
});

await cache.whenSynced;
const editor = new Editor({
  element: document.querySelector("main"),
  editable: provider.state.isEditable,
  editorProps: { attributes: { role: "textbox", "aria-label": "Document" } },
  extensions: [
    // Collaboration has its own history, which undoes only this user's changes. A trailing
    // paragraph that follows a remote change would be in the editor, but not in the Y.Doc.
    StarterKit.configure({ undoRedo: false, trailingNode: false }),
    Collaboration.configure({ document: doc }),
    CollaborationCaret.configure({ provider, user: { name: user, color: "#0369a1" } }),
  ],
});
provider.on("state", ({ isEditable }) => {
  if (editor.isEditable !== isEditable) editor.setEditable(isEditable);
});
window.example = { editor, provider, cache };

async function fetchToken(id: string): Promise<string> {
  const response = await fetch(`${tokenUrl}?${new URLSearchParams({ document: id, user })}`);
  if (!response.ok) throw new Error(`${tokenUrl} returned status ${response.status}`);
  return response.text();
}

function describeState({
  isSynced,
  isSaved,
  isEditable,
  refusal,
  error,
}: YjsProviderState): string {
  // Tiptap changes a viewer's Y.Doc by itself, which is no reason to alarm the user.
  if (readOnly) return error?.message ?? (isSynced ? "Read-only" : "Connecting…");
  const failure = error ?? refusal;
  if (failure) return `Not saved: ${failure.message}`;
  if (!isEditable) return "Connecting, and read-only until then…";
  if (!isSynced) return isSaved ? "Connecting…" : "Connecting, with unsaved changes…";
  return isSaved ? "Saved" : "Saving…";
}
