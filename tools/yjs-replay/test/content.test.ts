/** What the unmodified y-websocket client writes is stored, whatever its size. */
import { expect, test } from "vitest";
import * as Y from "yjs";
import {
  createEditor,
  expectStored,
  getUrl,
  openEditor,
  sendRequest,
  useCluster,
} from "./fixtures.ts";

const MAX_DOCUMENT_BYTES = 128 << 20;

useCluster();

function createDocument(text: string): Y.Doc {
  const doc = new Y.Doc();
  doc.getText().insert(0, text);
  return doc;
}

test("typing continues after a large paste, a large deletion and the undo of each", async () => {
  const author = await openEditor(getUrl(), "undo");
  const undoManager = new Y.UndoManager(author.text, { captureTimeout: 0 });
  author.text.insert(0, "p".repeat(4_500_000));
  undoManager.undo();
  author.text.insert(0, "é😀".repeat(1_000_000));
  author.text.delete(0, author.text.length);
  undoManager.undo();
  author.text.insert(0, "later typing");
  await expectStored(author, "undo");
});

test("a single value above the edit limit is stored", async () => {
  const author = await openEditor(getUrl(), "value");
  const image = Buffer.alloc(20 << 20, "0123456");
  author.doc.getMap("files").set("image", new Uint8Array(image));
  author.text.insert(0, "later typing");
  const reader = await expectStored(author, "value");
  expect(image.equals(reader.doc.getMap<Uint8Array>("files").get("image")!)).toBe(true);
});

test("a large local cache that has nothing new adds no edit", async () => {
  const cached = Y.encodeStateAsUpdate(createDocument("x".repeat(5 << 20)));
  expect(await sendRequest("PATCH", "/yjs/cache", cached)).toBe(200);
  const author = createEditor(getUrl(), "cache");
  author.provider.on("status", () => Y.applyUpdate(author.doc, cached));
  await author.waitForSync();
  author.text.insert(0, "later typing");
  await expectStored(author, "cache");
  const response = await fetch(`${getUrl()}/v1/docs/cache?limit=0`);
  expect(await response.json()).toMatchObject({ seq: 2 });
});

test(
  "a full document takes each change that fits it, and shrinks",
  { timeout: 300_000 },
  async () => {
    const author = await openEditor(getUrl(), "full");
    const padding = author.doc.getText("padding");
    const readSeq = async () => {
      const response = await fetch(`${getUrl()}/v1/docs/full?limit=0`);
      return ((await response.json()) as { seq: number }).seq;
    };
    padding.insert(0, "x".repeat(MAX_DOCUMENT_BYTES - 1000));
    await expect.poll(readSeq, { timeout: 120_000 }).toBe(1);

    author.doc.transact(() => {
      padding.delete(0, 5000);
      author.text.insert(0, "r".repeat(5000));
    });
    await expect.poll(readSeq, { timeout: 120_000 }).toBe(2);

    const undoManager = new Y.UndoManager(author.text, { captureTimeout: 0 });
    author.text.insert(0, "p".repeat(100_000));
    await expect
      .poll(() => author.closeEvents.pop(), { timeout: 120_000 })
      .toMatchObject({
        code: 1013,
        reason: expect.stringMatching(/^document_too_large/) as string,
      });
    expect(await readSeq()).toBe(2);
    undoManager.undo();
    author.text.insert(0, "later typing");
    await expect.poll(readSeq, { timeout: 120_000 }).toBeGreaterThan(2);

    padding.delete(0, padding.length);
    author.text.insert(0, "t".repeat(100_000));
    const readSize = async () => {
      const response = await fetch(`${getUrl()}/v1/docs/full/location`);
      return ((await response.json()) as { size_bytes: number }).size_bytes;
    };
    await expect.poll(readSize, { timeout: 120_000 }).toBeLessThan(1 << 20);
    await expectStored(author, "full");
  },
);

test("the content of an application's snapshot reaches an open client and stays", async () => {
  await sendRequest("POST", "/v1/docs/import/edits", Uint8Array.of(0, 0));
  const author = await openEditor(getUrl(), "import");
  const snapshot = Y.encodeStateAsUpdate(createDocument("imported"));
  expect(await sendRequest("PUT", "/v1/docs/import/snapshot?seq=1", snapshot)).toBe(200);
  await expect.poll(() => author.text.toJSON()).toBe("imported");
  for (let index = 0; index < 4000; index++) author.text.insert(index, "x");
  expect(await sendRequest("POST", "/yjs/import")).toBe(200);
  await expectStored(author, "import");
});

test("a version of a document with gc=false survives a compaction", async () => {
  const author = await openEditor(getUrl(), "versions", { gc: false, params: { gc: "false" } });
  author.text.insert(0, "pay 100 EUR");
  const version = Y.snapshot(author.doc);
  author.text.delete(4, 3);
  author.text.insert(4, "900");
  await expectStored(author, "versions");
  expect(await sendRequest("POST", "/yjs/versions")).toBe(200);
  for (const nodeIndex of [0, 1, 2]) {
    const reader = await openEditor(getUrl(nodeIndex), "versions", { gc: false });
    expect(Y.createDocFromSnapshot(reader.doc, version).getText().toJSON()).toBe("pay 100 EUR");
  }
});

test("a v2 update is kept by the first compaction and refused after it", async () => {
  const v2Update = Y.encodeStateAsUpdateV2(createDocument("v2"));
  const postEdit = (data: Uint8Array) => sendRequest("POST", "/v1/docs/v2/edits", data);
  for (const data of [v2Update, new Uint8Array(), Y.encodeStateAsUpdate(createDocument("v1"))]) {
    expect(await postEdit(data)).toBe(200);
  }
  expect(await sendRequest("POST", "/yjs/v2")).toBe(200);
  expect(await postEdit(v2Update)).toBe(400);
  const reader = await openEditor(getUrl(), "v2");
  expect(reader.text.toJSON()).toBe("v1");
  expect(reader.doc.getMap("bivane:invalid-edits").toJSON()).toEqual({ 1: v2Update });
});
