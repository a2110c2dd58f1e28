/** Stored Yjs updates that a client sends without opening their document. */
import { expect, test } from "vitest";
import * as Y from "yjs";
import { Deferred } from "../src/async.ts";
import type { BivaneError, PendingEdit, QueueMetadata } from "../src/index.ts";
import { MAX_UPLOAD_BYTES } from "../src/validation.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";
import { captureTransaction, encodeText, FixedStore, OPENED_METADATA } from "./yjs-store.ts";

const getCluster = useCluster();
const { getDocumentId, createAdminClient, readStoredText } = useYjsDocument(getCluster);

/** Returns the codes of the warnings of a new client that sends the queues of `store`. */
function startSender(store: FixedStore): string[] {
  const codes: string[] = [];
  const client = createClient({
    sites: selectSite(getCluster()),
    store: store.enableBackgroundSending(),
  });
  client.on("warning", (warning) => codes.push((warning as BivaneError).code));
  return codes;
}

function appendUpdate(update: Uint8Array): Promise<unknown> {
  return createAdminClient().open(getDocumentId()).append(update);
}

test.each(["new", "a longer draft"])("keeps %o, whose IDs name other content", async (text) => {
  await appendUpdate(encodeText("saved", 7));
  const store = new FixedStore(getDocumentId(), [[encodeText(text, 7)], [encodeText("!", 8)]]);
  const codes = startSender(store);
  await expect.poll(readStoredText).toContain("!");
  await expect.poll(() => store.editCount).toBeLessThan(2);
  expect([await readStoredText(), store.editCount]).toEqual(["saved!", 1]);
  expect(codes).toContain("yjs_id_conflict");
});

test("sends the rest of a queue whose start the document has compacted", async () => {
  const author = new Y.Doc();
  const text = author.getText();
  const updates = [
    captureTransaction(author, () => text.insert(0, "a😀b draft", { bold: true })),
    captureTransaction(author, () => text.delete(2, 2)),
    captureTransaction(author, () => author.getMap("map").set("key", new Y.Text("nested"))),
    captureTransaction(author, () => author.getMap("map").set("key", { x: 1.5 })),
  ];
  await appendUpdate(Y.encodeStateAsUpdate(author));
  await createAdminClient().compactYjsDocument(getDocumentId());
  updates.push(captureTransaction(author, () => text.insert(text.length, "!")));
  const store = new FixedStore(getDocumentId(), [updates]);
  const codes = startSender(store);
  await expect.poll(() => store.editCount).toBe(0);
  expect([await readStoredText(), codes]).toEqual([text.toJSON(), []]);
});

test.each([
  ["has", "new", 0],
  ["lacks", "old", 1],
])("a queue without metadata, if the document %s its dependency", async (state, text, count) => {
  const author = new Y.Doc();
  await appendUpdate(captureTransaction(author, () => author.getText().insert(0, "old")));
  const dependency = captureTransaction(author, () => author.getText("title").insert(0, "title"));
  if (state === "has") await appendUpdate(dependency);
  const replacement = captureTransaction(author, () => {
    author.getText().delete(0, 3);
    author.getText().insert(0, "new");
  });
  const store = new FixedStore(getDocumentId(), [[replacement]], null);
  const codes = startSender(store);
  await expect.poll(() => store.editCount === 0 || codes.length > 0).toBe(true);
  expect([await readStoredText(), store.editCount]).toEqual([text, count]);
});

test("the edits of a queue without metadata keep their bytes and their client ID", async () => {
  const queues = [[encodeText("a", 7), encodeText("b", 8)], [Buffer.from("no update")]];
  const store = new FixedStore(getDocumentId(), queues, null);
  startSender(store);
  await expect.poll(() => store.editCount).toBe(0);
  const { edits } = await createAdminClient().readAll(getDocumentId());
  expect(edits.map(({ clientId, data }) => [clientId, [...data]])).toEqual(
    queues.flatMap((queue, index) => queue.map((data) => [`closed-${index}`, [...data]])),
  );
});

test.each([
  ["was open at the same time", "word"],
  ["has shown the refused queue", "old"],
])("after a refused queue, that of a provider that %s", async (situation, expected) => {
  const saved = encodeText("old", 7);
  await appendUpdate(saved);
  const author = new Y.Doc();
  const nested: unknown = JSON.parse("[".repeat(600) + "]".repeat(600));
  const refused = captureTransaction(author, () => author.getMap("map").set("key", nested));
  const earlierQueues = situation === "has shown the refused queue" ? [[refused]] : [];
  const offlineStore = new FixedStore(getDocumentId(), earlierQueues);
  const written = new Deferred<[PendingEdit[], QueueMetadata]>();
  offlineStore.createQueue = () => ({
    addEdits: (...parameters) => Promise.resolve(written.resolve(parameters)),
    deleteEdits: async () => {},
    release() {},
  });
  const client = createClient({ sites: [], store: offlineStore });
  const { doc } = new YjsProvider(client, getDocumentId(), new Y.Doc());
  await expect.poll(() => doc.getMap("map").size).toBe(earlierQueues.length);
  Y.applyUpdate(doc, saved, "cache");
  doc.getText().applyDelta([{ delete: 3 }, { insert: "word" }]);
  const [edits, metadata] = await written.promise;
  doc.destroy();

  const store = new FixedStore(getDocumentId(), [[refused], [edits[0]!.data]], metadata);
  const codes = startSender(store);
  await expect.poll(() => codes.length >= 2 || store.editCount < 2).toBe(true);
  expect(await readStoredText()).toBe(expected);
});

test("a deletion does not overtake a refused queue without metadata that it has seen", async () => {
  const author = new Y.Doc();
  await appendUpdate(captureTransaction(author, () => author.getText().insert(0, "original")));
  const nested: unknown = JSON.parse("[".repeat(600) + "]".repeat(600));
  const refused = captureTransaction(author, () => author.getMap("map").set("copy", nested));
  const deletion = captureTransaction(author, () => author.getText().delete(0, 8));
  const metadata = { ...OPENED_METADATA, adoptedClientIds: ["closed-0"] };
  const store = new FixedStore(getDocumentId(), [[refused], [deletion]], metadata);
  const claimQueues = store.claimQueues.bind(store);
  store.claimQueues = async () =>
    (await claimQueues()).map((claimed) =>
      claimed.clientId === "closed-0" ? { ...claimed, metadata: undefined } : claimed,
    );
  await createAdminClient().compactYjsDocument(getDocumentId());
  const codes = startSender(store);
  await expect.poll(() => codes.length >= 2 || store.editCount < 2).toBe(true);
  expect([await readStoredText(), store.editCount]).toEqual(["original", 2]);
});

test("sends an undone paste and the typing after it, before a paste that does not fit", async () => {
  const author = new Y.Doc();
  const text = author.getText();
  const updates = [
    captureTransaction(author, () => author.getMap("map").set("image", new Uint8Array(129 << 20))),
    ...["a", "b"].map((letter) => captureTransaction(author, () => text.insert(0, letter))),
    captureTransaction(author, () => author.getMap("map").delete("image")),
  ];
  const paste = new Uint8Array(MAX_UPLOAD_BYTES);
  updates.push(captureTransaction(author, () => author.getMap("map").set("image", paste)));
  const store = new FixedStore(getDocumentId(), [updates]);
  const codes = startSender(store);
  await expect.poll(() => codes, { timeout: 100_000 }).toContain("document_too_large");
  expect([await readStoredText(), store.editCount]).toEqual(["ba", 1]);
});
