/** `isSaved` must mean that the stored document equals the Y.Doc. */
import * as prng from "lib0/prng";
import { describe, expect, test } from "vitest";
import * as Y from "yjs";
import { selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const getCluster = useCluster();
const { getDocumentId, createAdminClient, openEditor, readStoredText } = useYjsDocument(getCluster);

/** Returns the update that `change` makes to `doc`. */
function captureUpdate(doc: Y.Doc, change: () => unknown): Uint8Array {
  let update!: Uint8Array;
  doc.once("update", (data) => (update = data));
  change();
  return update;
}

test.each([
  ["an insertion", (text: Y.Text) => text.insert(2, "B"), "AAB typed"],
  ["a deletion", (text: Y.Text) => text.delete(0, 1), "A typed"],
])(
  "stores %s that another provider delivered before its dependency",
  async (_, change, expected) => {
    const peer = new Y.Doc();
    const dependency = captureUpdate(peer, () => peer.getText().insert(0, "AA"));
    const { client, provider, doc, text } = openEditor();
    await provider.waitSynced();
    Y.applyUpdate(
      doc,
      captureUpdate(peer, () => change(peer.getText())),
      "another provider",
    );
    await client.open(getDocumentId()).append(dependency);
    await provider.session.waitForSeq(1);
    text.insert(text.length, " typed");
    await provider.waitSaved();
    expect([text.toJSON(), await readStoredText()]).toEqual([expected, expected]);
  },
);

test("stores the text of a type that is restored after an undo within it", async () => {
  const { provider, doc } = openEditor();
  const [blocks, text] = [doc.getArray("blocks"), new Y.Text("XYZ")];
  blocks.push([text]);
  const undoManager = new Y.UndoManager(blocks, { captureTimeout: 0 });
  text.delete(1, 2);
  undoManager.undo();
  text.insert(2, "abc");
  blocks.delete(0);
  undoManager.undo();
  await provider.waitSaved();
  const [viewer, cache] = [openEditor("london", undefined, { readOnly: true }), new Y.Doc()];
  await viewer.provider.waitSynced();
  Y.applyUpdate(cache, Y.encodeStateAsUpdate(doc));
  for (const copy of [doc, viewer.doc, cache]) {
    expect(copy.getArray("blocks").toJSON()).toEqual(["XYabcZ"]);
  }
});

test("an observer already sees its transaction as unsaved", async () => {
  const { provider, text } = openEditor();
  await provider.waitSynced();
  const states: boolean[] = [];
  text.observe(() => states.push(provider.state.isSaved));
  text.insert(0, "typed");
  expect(states).toEqual([false]);
});

test("the loser of a conflict in a map is no change, for an editor or a viewer", async () => {
  const editor = openEditor();
  const session = editor.client.open(getDocumentId());
  for (const peer of [new Y.Doc(), new Y.Doc()]) {
    await session.append(captureUpdate(peer, () => peer.getMap("map").set("key", new Y.Text("x"))));
  }
  const viewer = openEditor("london", undefined, { readOnly: true });
  for (const { provider } of [editor, viewer]) {
    await provider.session.waitForSeq(2);
    expect(provider.state.isSaved).toBe(true);
  }
  expect((await editor.client.read(getDocumentId())).seq).toBe(2);
});

test.each([1, 2, 3])(
  "equals the document with a second, reordering provider, seed %i",
  async (seed) => {
    const random = prng.create(seed);
    const { client, provider, doc } = openEditor();
    const peers = [new Y.Doc(), new Y.Doc()];
    const undelivered: Uint8Array[] = [];
    for (const peer of peers) peer.on("update", (update) => undelivered.push(update));
    const undoManager = new Y.UndoManager([doc.getText(), doc.getMap("map")]);
    const getContent = (source: Y.Doc) => [
      source.getText().toJSON(),
      source.getMap("map").toJSON(),
    ];
    const changeDocument = (target: Y.Doc) => {
      const map = target.getMap<Y.Text>("map");
      const text = prng.oneOf(random, [target.getText(), ...map.values()]);
      const index = prng.int32(random, 0, text.length);
      prng.oneOf(random, [
        () => text.insert(index, prng.word(random)),
        () => text.delete(index, Math.min(3, text.length - index)),
        () => map.set(prng.oneOf(random, ["a", "b"]), new Y.Text("new")),
        () => map.delete("a"),
      ])();
    };
    const deliverUpdate = () => {
      const [update] = undelivered.splice(prng.int32(random, 0, 2), 1);
      if (update) Y.applyUpdate(doc, update, "another provider");
    };
    const actions = [
      () => changeDocument(doc),
      () => changeDocument(prng.oneOf(random, peers)),
      () => Y.applyUpdate(prng.oneOf(random, peers), Y.encodeStateAsUpdate(doc)),
      () => undoManager.undo(),
      deliverUpdate,
      deliverUpdate,
    ];
    for (let round = 0; round < 15; round++) {
      const isOffline = round > 0 && prng.bool(random);
      if (isOffline) client.setSites([]);
      for (let step = 0; step < 40; step++) prng.oneOf(random, actions)();
      if (isOffline) client.setSites(selectSite(getCluster()));
      await provider.waitSaved();
      const viewer = openEditor("london", undefined, { readOnly: true });
      await viewer.provider.waitSynced();
      expect(getContent(viewer.doc)).toEqual(getContent(doc));
      expect(viewer.provider.state.isSaved).toBe(true);
      viewer.client.close();
    }
  },
);

describe("a change that divides a surrogate pair", () => {
  // Each change is the shortest difference in code units, as an editor computes it.
  test.each([
    ["😀", 1, 1, "\ude01", "😁"],
    ["🐀", 0, 1, "\ud83c", "\u{1f000}"],
    ["😀", 1, 0, "\ude01\ud83d", "😁😀"],
    ["😁😀", 1, 2, "", "😀"],
  ])(
    "of %s at %i, of length %i, is stored whole",
    async (original, index, length, inserted, expected) => {
      const [author, { provider, doc, text }] = [openEditor(), openEditor()];
      author.text.insert(0, original, { bold: true });
      await provider.session.waitForSeq(1);
      const undoManager = new Y.UndoManager(text);
      doc.transact(() => {
        text.delete(index, length);
        text.insert(index, inserted);
      });
      await provider.waitSaved();
      expect(text.toDelta()).toEqual([{ insert: expected, attributes: { bold: true } }]);
      expect(await readStoredText()).toBe(expected);
      undoManager.undo();
      await provider.waitSaved();
      expect([text.toJSON(), await readStoredText()]).toEqual([original, original]);
    },
  );

  test("is stored whole if the halves come in two transactions, and a single half is shown as U+FFFD", async () => {
    const { provider, text } = openEditor();
    for (const codeUnit of "😀 \ud83d".split("")) text.insert(text.length, codeUnit);
    await provider.waitSaved();
    expect([text.toJSON(), await readStoredText()]).toEqual(["😀 \ufffd", "😀 \ufffd"]);
  });
});

test("the deletion of an unpaired high surrogate causes no ID conflict", async () => {
  const { provider, text } = openEditor();
  await provider.waitSynced();
  text.insert(0, "a\ud83d…");
  text.delete(1, 1);
  await provider.waitSaved();
  await provider.session.waitForSeq(1);
  expect([text.toJSON(), await readStoredText()]).toEqual(["a…", "a…"]);
  expect(provider.state.refusal).toBeUndefined();
});

test("a value that cannot be compared ends the session and hides no received edit", async () => {
  const [doc, peer] = [new Y.Doc(), new Y.Doc()];
  const value: Record<string, unknown> = {};
  const writer = createAdminClient().open(getDocumentId());
  await writer.append(captureUpdate(doc, () => doc.getMap("map").set("key", value)));
  await writer.append(captureUpdate(peer, () => peer.getText().insert(0, "peer")));
  const { provider, text } = openEditor("paris", doc);
  value.cycle = value;
  await expect.poll(() => text.toJSON()).toBe("peer");
  expect(provider.state.error?.code).toBe("invalid_yjs_document");
  expect(provider.state.isSaved).toBe(false);
});

test.each(["the Y.Doc", "a subdocument"])(
  "a change of %s after destroy is unsaved",
  async (target) => {
    const { provider, doc } = openEditor();
    const subdoc = doc.getMap<Y.Doc>("pages").set("page", new Y.Doc());
    await provider.waitSynced();
    await provider.waitSaved();
    provider.destroy();
    expect(provider.state.isSaved).toBe(true);
    (target === "the Y.Doc" ? doc : subdoc).getText().insert(0, "late");
    expect(provider.state.isSaved).toBe(false);
    await expect(provider.waitSaved()).rejects.toMatchObject({ code: "closed" });
  },
);
