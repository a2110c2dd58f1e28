import type { BrowserContext, CDPSession, Page } from "playwright-core";
import * as Y from "yjs";

/** What a page showed and held at one moment. */
export interface Observation {
  status: string;
  text: string;
  /** The inserted and the deleted IDs of its Y.Doc. */
  snapshot: Y.Snapshot;
}

/** One tab with the example, operated through the browser's input events. */
export class EditorPage {
  private constructor(
    readonly page: Page,
    private readonly devtools: CDPSession,
  ) {}

  static async open(context: BrowserContext, url: string): Promise<EditorPage> {
    const page = await context.newPage();
    // On a busy machine, Tiptap can take many seconds for a large paste.
    page.setDefaultTimeout(0);
    const editorPage = new EditorPage(page, await context.newCDPSession(page));
    await page.goto(url);
    await page.getByRole("textbox").focus();
    return editorPage;
  }

  async reloadPage(): Promise<void> {
    await this.page.reload();
    await this.page.getByRole("textbox").focus();
  }

  /** A page that was read-only after its load has no focus. It stays so while typing is unsafe. */
  focusEditor(): Promise<void> {
    return this.page.evaluate(() => window.example.editor.view.focus());
  }

  /** Selects about `length` code units from `fraction` of the document, as a user could. */
  selectText(fraction: number, length: number): Promise<void> {
    return this.page.evaluate(
      ({ fraction, length }) => {
        const { editor } = window.example;
        const { doc } = editor.state;
        const alignPosition = (position: number): number | undefined => {
          for (; position < doc.content.size; position++) {
            const isInPair = /[\udc00-\udfff]/.test(doc.textBetween(position, position + 1));
            if (doc.resolve(position).parent.inlineContent && !isInPair) return position;
          }
        };
        const from = alignPosition(Math.floor(fraction * doc.content.size));
        if (from)
          editor.commands.setTextSelection({ from, to: alignPosition(from + length) ?? from });
      },
      { fraction, length },
    );
  }

  /** Pastes `count` paragraphs of `text`. */
  pasteParagraphs(text: string, count: number): Promise<void> {
    return this.page.evaluate(
      ({ text, count }) =>
        void window.example.editor.view.pasteHTML(`<p>${text}</p>`.repeat(count)),
      { text, count },
    );
  }

  /** Steps through the `candidates` of an input method, and commits the last. */
  async composeText(candidates: string[]): Promise<void> {
    for (const text of candidates) {
      const selection = { selectionStart: text.length, selectionEnd: text.length };
      await this.devtools.send("Input.imeSetComposition", { text, ...selection });
    }
    await this.devtools.send("Input.insertText", { text: candidates.at(-1)! });
  }

  getStatus(): Promise<string> {
    return this.page.evaluate(() => document.querySelector("output")!.textContent);
  }

  async observePage(): Promise<Observation> {
    const { status, text, structs } = await this.page.evaluate(() => {
      const { editor, provider } = window.example;
      const status = document.querySelector("output")!.textContent;
      const structs = [...provider.doc.store.clients.values()]
        .flat()
        .map(({ id, length, deleted }) => [id.client, id.clock, length, Number(deleted)]);
      const { doc } = editor.state;
      const text = status === "Saved" ? doc.textBetween(0, doc.content.size, "\n") : "";
      return { status, text, structs: JSON.stringify(structs) };
    });
    const stateVector = new Map<number, number>();
    const deleteSet = Y.createDeleteSet();
    for (const row of JSON.parse(structs) as [number, number, number, number][]) {
      const [client, clock, len, isDeleted] = row;
      stateVector.set(client, clock + len);
      if (isDeleted && !deleteSet.clients.has(client)) deleteSet.clients.set(client, []);
      if (isDeleted) deleteSet.clients.get(client)!.push({ clock, len });
    }
    return {
      status,
      text,
      snapshot: Y.createSnapshot(Y.mergeDeleteSets([deleteSet]), stateVector),
    };
  }
}
