/** Undo and redo restore exactly the earlier text, although an editor's changes divide surrogate pairs. */
import * as prng from "lib0/prng";
import { expect, onTestFinished, test } from "vitest";
import * as Y from "yjs";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient } from "./fixtures.ts";

/** Each emoji shares a high or a low surrogate with another one. */
const CHARACTERS = ["😀", "😁", "🐀", "\u{1f000}", "\u{1f200}", "a"];

const DELETED = "(no paragraph)";

function openEditor(savedText: string, { gc = true, captureTimeout = Infinity } = {}) {
  const [doc, replica] = [new Y.Doc({ gc }), new Y.Doc()];
  new YjsProvider(createClient({ sites: [] }), "id", doc);
  onTestFinished(() => doc.destroy());
  replica.getArray().push([new Y.Text(savedText)]);
  Y.applyUpdate(doc, Y.encodeStateAsUpdate(replica), "cache");
  doc.on("update", (update) => Y.applyUpdate(replica, update));
  const paragraphs = doc.getArray<Y.Text>();
  const undoManager = new Y.UndoManager(paragraphs, {
    captureTimeout,
    trackedOrigins: new Set(["editor"]),
  });

  /** Applies the shortest difference in code units, as an editor does. */
  const setText = (after: string, origin = "editor", attributes?: object) => {
    const text = paragraphs.get(0);
    const before = text.toJSON();
    const maxLength = Math.min(before.length, after.length);
    let [prefix, suffix] = [0, 0];
    while (prefix < maxLength && before[prefix] === after[prefix]) prefix++;
    while (prefix + suffix < maxLength && before.at(-1 - suffix) === after.at(-1 - suffix))
      suffix++;
    doc.transact(() => {
      text.delete(prefix, before.length - prefix - suffix);
      text.insert(prefix, after.slice(prefix, after.length - suffix), attributes);
    }, origin);
    undoManager.stopCapturing();
  };
  const expectText = async (expected: string, message?: string) => {
    // The provider replaces unpaired surrogates in a microtask.
    await Promise.resolve();
    const copy = new Y.Doc();
    Y.applyUpdate(copy, Y.encodeStateAsUpdate(doc));
    const texts = [doc, replica, copy].map(
      (source) => source.getArray<Y.Text | undefined>().get(0)?.toJSON() ?? DELETED,
    );
    expect(texts, message).toEqual([expected, expected, expected]);
  };
  const deleteParagraph = () => {
    doc.transact(() => paragraphs.delete(0), "editor");
    undoManager.stopCapturing();
  };
  return { undoManager, deleteParagraph, setText, expectText };
}

test.each([
  ["👍 ok", "😁😁👍 ok", "😀😁😁👍 ok"],
  ["ok", "👍ok", "😁👍ok"],
])("two undos restore %s from %s and %s", async (saved, ...changes) => {
  const { undoManager, setText, expectText } = openEditor(saved);
  for (const change of changes) setText(change);
  changes.forEach(() => undoManager.undo());
  await expectText(saved);
});

test("an undo restores a pair between whose deleted halves another author has typed", async () => {
  const { undoManager, setText, expectText } = openEditor("👍");
  setText("😁👍");
  setText("x😁👍", "another author");
  undoManager.undo();
  await expectText("x👍");
  undoManager.redo();
  await expectText("x😁👍");
});

test("an unpaired high surrogate leaves the next character unchanged", async () => {
  const { setText, expectText } = openEditor("");
  setText("\ud83d... \ud83d😀");
  await expectText("\ufffd... \ufffd😀");
});

test.each([
  { gc: true, captureTimeout: Infinity, isFormatted: false },
  { gc: false, captureTimeout: Infinity, isFormatted: true },
  { gc: true, captureTimeout: 0, isFormatted: false },
])("seeded histories with %o equal a stack of strings", async ({ isFormatted, ...options }) => {
  for (let seed = 0; seed < 100; seed++) {
    const random = prng.create(seed);
    const { undoManager, setText, deleteParagraph, expectText } = openEditor("👍😀 ok", options);
    // Until a pair is divided, the provider leaves Y.UndoManager alone, and that has errors of its own.
    const versions = ["👍😀 ok", "😁👍😀 ok"];
    let index = 1;
    setText(versions[index]!);
    for (let step = 0; step < 30; step++) {
      const action =
        versions[index] === DELETED ? "undo" : prng.oneOf(random, ["undo", "redo", "edit"]);
      if (action === "undo" && index > 0) {
        undoManager.undo();
        index--;
      } else if (action === "redo" && index < versions.length - 1) {
        undoManager.redo();
        index++;
      } else if (prng.int32(random, 0, 5) === 0) {
        deleteParagraph();
        index++;
        versions.splice(index, Infinity, DELETED);
      } else {
        const characters = [...versions[index]!];
        const inserted = Array.from({ length: prng.int32(random, 0, 2) }, () =>
          prng.oneOf(random, CHARACTERS),
        );
        characters.splice(
          prng.int32(random, 0, characters.length),
          prng.int32(random, 0, 2),
          ...inserted,
        );
        const changed = characters.join("");
        if (changed === versions[index]) continue;
        setText(changed, "editor", isFormatted && prng.bool(random) ? { bold: true } : {});
        index++;
        versions.splice(index, Infinity, changed);
      }
      await expectText(versions[index]!, `seed ${seed}, step ${step}`);
    }
  }
});
