import { defaultKeymap } from "@codemirror/commands";
import { Compartment, EditorState } from "@codemirror/state";
import { drawSelection, EditorView, keymap, lineNumbers } from "@codemirror/view";
import { yCollab, yUndoManagerKeymap } from "y-codemirror.next";
import type { Awareness } from "y-protocols/awareness";
import * as Y from "yjs";

/** A CodeMirror editor on a Y.Text, with the cursors of the other editors. */
export class Editor {
  private readonly view: EditorView;
  private readonly readOnly = new Compartment();
  private readonly undoManager: Y.UndoManager;

  constructor(
    parent: HTMLElement,
    label: string,
    private readonly text: Y.Text,
    private readonly awareness: Awareness,
  ) {
    this.undoManager = new Y.UndoManager(text);
    this.view = new EditorView({
      parent,
      extensions: [
        lineNumbers(),
        drawSelection(),
        keymap.of([...yUndoManagerKeymap, ...defaultKeymap]),
        EditorView.lineWrapping,
        EditorView.darkTheme.of(true),
        EditorView.contentAttributes.of({ "aria-label": label }),
        this.readOnly.of([]),
        yCollab(text, awareness, { undoManager: this.undoManager }),
      ],
    });
  }

  setReadOnly(isReadOnly: boolean): void {
    if (isReadOnly === this.view.state.readOnly) return;
    // The binding undoes changes even in a read-only editor.
    if (isReadOnly) this.undoManager.clear();
    this.view.dispatch({ effects: this.readOnly.reconfigure(EditorState.readOnly.of(isReadOnly)) });
  }

  /** Inserts `text` at the cursor, as a keystroke does. */
  typeText(text: string): void {
    const { view } = this;
    if (view.state.readOnly) return;
    const { head } = view.state.selection.main;
    const anchor = head + text.length;
    view.dispatch({ changes: { from: head, insert: text }, selection: { anchor } });
    // The binding publishes the cursor only while the editor has the focus.
    const position = Y.createRelativePositionFromTypeIndex(this.text, anchor);
    this.awareness.setLocalStateField("cursor", { anchor: position, head: position });
  }

  /** Adds a last line that starts with `text`, and moves the cursor there. */
  startLine(text: string): void {
    const { view } = this;
    const { doc, readOnly } = view.state;
    if (readOnly) return;
    // The final line break is inserted now, so that another editor's new line never splits this one.
    const line = doc.lineAt(doc.length).length > 0 ? `\n${text}` : text;
    view.dispatch({
      changes: { from: doc.length, insert: `${line}\n` },
      selection: { anchor: doc.length + line.length },
    });
    requestAnimationFrame(() => (view.scrollDOM.scrollTop = view.scrollDOM.scrollHeight));
  }
}
