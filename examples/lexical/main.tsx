import { Client, type SessionState } from "@bivane/client";
import { YjsProvider } from "@bivane/client/yjs";
import { LexicalCollaboration } from "@lexical/react/LexicalCollaborationContext";
import { CollaborationPlugin } from "@lexical/react/LexicalCollaborationPlugin";
import { LexicalComposer } from "@lexical/react/LexicalComposer";
import { useLexicalComposerContext } from "@lexical/react/LexicalComposerContext";
import { ContentEditable } from "@lexical/react/LexicalContentEditable";
import { LexicalErrorBoundary } from "@lexical/react/LexicalErrorBoundary";
import { RichTextPlugin } from "@lexical/react/LexicalRichTextPlugin";
import type { Provider } from "@lexical/yjs";
import {
  $getSelection,
  $isRangeSelection,
  $normalizeSelection__EXPERIMENTAL as $normalizeSelection,
  COLLABORATION_TAG,
} from "lexical";
import { StrictMode, useEffect, useLayoutEffect, useSyncExternalStore } from "react";
import { createRoot } from "react-dom/client";
import * as Y from "yjs";

declare global {
  interface Window {
    /** For the browser's console and the test. */
    lexicalProvider: YjsProvider;
  }
}

const parameters = new URLSearchParams(location.search);
const documentId = parameters.get("doc") ?? "lexical-example";
const client = new Client({ urls: [parameters.get("url") ?? "http://127.0.0.1:7400"] });
// Lexical shows only the changes that arrive after it has bound the Y.Doc, and then calls connect.
const provider = new YjsProvider(client, documentId, new Y.Doc(), { connect: false });
window.lexicalProvider = provider;

function getProvider(id: string, docs: Map<string, Y.Doc>): Provider {
  docs.set(id, provider.doc);
  // Lexical declares a narrower type of awareness than y-protocols has.
  return provider as unknown as Provider;
}

function describeState({ isSynced, isSaved, refusal, error }: SessionState): string {
  const failure = error ?? refusal;
  if (failure) return `Not saved: ${failure.message}`;
  if (!isSynced) return isSaved ? "Offline" : "Offline, with unsaved changes";
  return isSaved ? "Saved" : "Saving…";
}

function SaveStatus() {
  const state = useSyncExternalStore(provider.subscribe, provider.getState);
  return <output>{describeState(state)}</output>;
}

/** Makes the editor read-only while the provider could lose what is typed. */
function EditablePlugin(): null {
  const [editor] = useLexicalComposerContext();
  const { isEditable } = useSyncExternalStore(provider.subscribe, provider.getState);
  useLayoutEffect(() => editor.setEditable(isEditable), [editor, isEditable]);
  return null;
}

/**
 * Moves a caret from an element into the text that a remote change has put there. Lexical would otherwise
 * replace that text with a copy at the next key, and a concurrent edit would then delete it.
 */
function NormalizeSelectionPlugin(): null {
  const [editor] = useLexicalComposerContext();
  useEffect(
    () =>
      editor.registerUpdateListener(({ editorState, tags }) => {
        const selection = editorState.read($getSelection);
        if (!tags.has(COLLABORATION_TAG) || !$isRangeSelection(selection)) return;
        if (!selection.isCollapsed() || selection.anchor.type !== "element") return;
        editor.update(() => {
          const current = $getSelection();
          if ($isRangeSelection(current)) $normalizeSelection(current);
        });
      }),
    [editor],
  );
  return null;
}

createRoot(document.querySelector("main")!).render(
  <StrictMode>
    <SaveStatus />
    <LexicalCollaboration>
      <LexicalComposer
        initialConfig={{
          namespace: "example",
          editorState: null,
          onError: reportError.bind(window),
        }}
      >
        <RichTextPlugin
          contentEditable={<ContentEditable aria-label="Document" />}
          ErrorBoundary={LexicalErrorBoundary}
        />
        <EditablePlugin />
        <NormalizeSelectionPlugin />
        <CollaborationPlugin
          id={documentId}
          providerFactory={getProvider}
          username={parameters.get("user") ?? "Guest"}
          shouldBootstrap
        />
      </LexicalComposer>
    </LexicalCollaboration>
  </StrictMode>,
);
