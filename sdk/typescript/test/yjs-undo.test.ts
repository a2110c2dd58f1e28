/** Undo and redo restore exactly the earlier text, although an editor's changes divide surrogate pairs. */
import { createRequire } from "node:module";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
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
  replica.clientID = 1;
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
  return { doc, undoManager, deleteParagraph, setText, expectText };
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

test.each([
  ["👍", "😁👍", "😁👍", "😁😁👍"],
  ["👍", "😁👍", "", "😁"],
  ["😁👍", "👍", "👍", "👍"],
  ["😁👍", "👍", "😁", ""],
])(
  "concurrent changes of '%s' to '%s' and '%s' give '%s'",
  async (saved, firstText, secondText, expected) => {
    const [first, second] = [openEditor(saved), openEditor(saved)];
    first.setText(firstText);
    second.setText(secondText);
    Y.applyUpdate(first.doc, Y.encodeStateAsUpdate(second.doc), "peer");
    await first.expectText(expected);
  },
);

test("an undo restores the pairs that one transaction has divided and then deleted", async () => {
  const { doc, undoManager, setText, expectText } = openEditor("👍😀😁");
  doc.transact(() => ["👍😁", "👍"].forEach((text) => setText(text)), "editor");
  await expectText("👍");
  undoManager.undo();
  await expectText("👍😀😁");
});

test("an unpaired high surrogate is inserted and deleted in one task", async () => {
  const { setText, expectText } = openEditor("");
  setText("a\ud83db");
  setText("ab");
  await expectText("ab");
});

test.each([
  ["an emoji", ["a\ud83c😀", "a😀"], "a😀"],
  ["a later insertion", ["a\ud83d", "a\ud83db", "ab"], "ab"],
  ["the right neighbour of an insertion", ["a\ud83db", "a\ud83dxb"], "a\ufffdxb"],
  ["the right neighbour of the low half", ["a\ud83db", "a😀b"], "a😀b"],
])("a split after an unpaired high surrogate preserves %s", async (_, changes, expected) => {
  const { setText, expectText } = openEditor("");
  for (const change of changes) setText(change);
  await expectText(expected);
});

test("an undo restores the character after a deleted unpaired high surrogate", async () => {
  const { undoManager, setText, expectText } = openEditor("");
  for (const change of ["\ud83d", "", "b", ""]) setText(change);
  undoManager.undo();
  await expectText("b");
});

test("a peer deletes an unpaired high surrogate that predates the provider", () => {
  const [doc, peer] = [new Y.Doc(), new Y.Doc()];
  const text = doc.getText();
  text.insert(0, "a\ud83db");
  new YjsProvider(createClient({ sites: [] }), "id", doc);
  onTestFinished(() => doc.destroy());
  const observedTexts: string[] = [];
  text.observe(() => observedTexts.push(text.toJSON()));
  Y.applyUpdate(peer, Y.encodeStateAsUpdate(doc));
  peer.getText().delete(1, 1);
  Y.applyUpdate(doc, Y.encodeStateAsUpdate(peer), "peer");
  expect(observedTexts).toEqual(["ab"]);
});

test("an observer deletes the unpaired high surrogate that its transaction has inserted", async () => {
  const { doc, setText, expectText } = openEditor("");
  doc.once("afterTransaction", () => setText("ab"));
  setText("a\ud83db");
  await expectText("ab");
});

test("an unpaired high surrogate is deleted before its transaction ends", async () => {
  const { doc, setText, expectText } = openEditor("");
  doc.transact(() => ["a\ud83db", "ab"].forEach((text) => setText(text)), "editor");
  await expectText("ab");
});

test("one transaction inserts a pair and replaces its low half", async () => {
  const { doc, setText, expectText } = openEditor("ok ");
  doc.transact(() => ["ok 😁", "ok 😀"].forEach((text) => setText(text)), "editor");
  await expectText("ok 😀");
});

test.each(["transaction", "observer"])("a nested undo restores emoji: %s", async (caller) => {
  const { doc, undoManager, setText, expectText } = openEditor("👍 ok");
  setText("😁😁👍 ok");
  setText("😀😁😁👍 ok");
  undoManager.undo();
  const commands = doc.getArray("commands");
  commands.observe(() => undoManager.undo());
  if (caller === "observer") commands.push(["undo"]);
  else doc.transact(() => undoManager.undo());
  await expectText("👍 ok");
});

test("an editor shows the stored text after a newline within a pair is deleted", async () => {
  const { doc, expectText } = openEditor("😁 ok");
  const text = doc.getArray<Y.Text>().get(0);
  let editorText = "\ud83d\n\ude01 ok";
  text.observe((_, { origin }) => {
    if (origin !== "editor") editorText = text.toJSON();
  });
  doc.transact(() => text.insert(1, "\n"), "editor");
  await Promise.resolve();
  editorText = editorText.replace("\n", "");
  doc.transact(() => text.delete(1, 1), "editor");
  await Promise.resolve();
  await expectText(editorText);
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

test("a format without effect ends inside a pair", async () => {
  const { doc, expectText } = openEditor("a😀b");
  doc.getArray<Y.Text>().get(0).format(0, 2, { bold: null });
  await expectText("a😀b");
});

test("edits before emoji retain no copies of a large item", () => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = runInNewContext("gc") as () => void;
  const measureHeap = () => (collectGarbage(), process.memoryUsage().heapUsed);
  const line = "😀".padEnd(1000, "x");
  const text = openEditor(line.repeat(1000)).doc.getArray<Y.Text>().get(0);
  const initialBytes = measureHeap();
  for (let index = 0; index < 200; index++) text.insert(index * (line.length + 1), "-");
  expect(measureHeap() - initialBytes).toBeLessThan(20e6);
});

test("the provider refuses a Y.Doc of another copy of Yjs", () => {
  const doc = new (createRequire(import.meta.url)("yjs") as typeof Y).Doc();
  expect(() => new YjsProvider(createClient({ sites: [] }), "id", doc)).toThrow(/await import/);
});

/** The editor's model is an array of code units, and any operation may divide a pair. */
test("seeded operations on code units leave the editor's text, with U+FFFD for each unpaired half", async () => {
  const drawCodeUnits = (random: prng.PRNG) =>
    Array.from({ length: prng.int32(random, 1, 3) }, () => prng.oneOf(random, CHARACTERS))
      .join("")
      .slice(prng.int32(random, 0, 1), prng.oneOf(random, [undefined, undefined, -1]));
  for (let seed = 0; seed < 300; seed++) {
    const random = prng.create(seed);
    const { doc, expectText } = openEditor("👍😀 ok");
    const text = doc.getArray<Y.Text>().get(0);
    let model = text.toJSON();
    const changeText = () => {
      const index = prng.int32(random, 0, model.length);
      const length = prng.int32(random, 0, Math.min(3, model.length - index));
      const [value, attributes] = [drawCodeUnits(random), { bold: prng.bool(random) || null }];
      const kind = prng.oneOf(random, seed % 2 ? ["calls", "delta", "format"] : ["calls"]);
      if (kind === "format") return text.format(index, length, attributes);
      if (kind === "delta") {
        text.applyDelta([{ retain: index, attributes }, { insert: value }, { delete: length }]);
      } else {
        text.delete(index, length);
        text.insert(index, value);
      }
      model = model.slice(0, index) + value + model.slice(index + length);
    };
    for (let step = 0; step < 20; step++) {
      doc.transact(() => Array.from({ length: prng.int32(random, 1, 3) }, changeText), "editor");
      await expectText(model.replace(/\p{Surrogate}/gu, "\ufffd"), `seed ${seed}, step ${step}`);
    }
  }
});

test("two users who insert emoji at once double and corrupt none", async () => {
  for (let seed = 0; seed < 300; seed++) {
    const random = prng.create(seed);
    const saved = Array.from({ length: 4 }, () => prng.oneOf(random, CHARACTERS));
    const editors = [openEditor(saved.join("")), openEditor(saved.join(""))];
    let insertedCount = 0;
    for (const { setText } of editors) {
      const inserted = prng.oneOf(random, CHARACTERS);
      setText(saved.toSpliced(prng.int32(random, 0, saved.length), 0, inserted).join(""));
      insertedCount++;
    }
    Y.applyUpdate(editors[0]!.doc, Y.encodeStateAsUpdate(editors[1]!.doc), "peer");
    const merged = [...editors[0]!.doc.getArray<Y.Text>().get(0).toJSON()];
    expect(merged, `seed ${seed}`).toHaveLength(saved.length + insertedCount);
    expect(CHARACTERS).toEqual(expect.arrayContaining(merged));
    await editors[0]!.expectText(merged.join(""));
  }
});

test("a character keeps its format when an editor replaces its low half", () => {
  const { doc, setText } = openEditor("a😀b");
  const text = doc.getArray<Y.Text>().get(0);
  text.format(1, 1, { bold: true });
  setText("a😁b");
  expect(text.toDelta()).toEqual([
    { insert: "a" },
    { insert: "😁", attributes: { bold: true } },
    { insert: "b" },
  ]);
});
