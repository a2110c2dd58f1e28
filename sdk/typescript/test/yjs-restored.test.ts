/** Every Y.Doc sees a stored update whole, and after everything that its author had seen. */
import * as prng from "lib0/prng";
import { expect, onTestFinished, test } from "vitest";
import * as Y from "yjs";
import { Deferred } from "../src/async.ts";
import type { BivaneError, EditStore, PendingEdit, QueueMetadata } from "../src/index.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";
import { captureTransaction, encodeText, FixedStore, OPENED_METADATA } from "./yjs-store.ts";

/** A page has at most 1 MiB. */
const PADDING = "x".repeat(1_100_000);
const LIST_NAMES = ["first", "second", "third"];
const getCluster = useCluster();
const { getDocumentId, openEditor, readStoredText } = useYjsDocument(getCluster);

function createStoreClient(store: EditStore, sites = selectSite(getCluster())) {
  const client = createClient({ sites, store });
  const codes: string[] = [];
  client.on("warning", (warning) => codes.push((warning as BivaneError).code));
  return { client, codes };
}

function reloadEditor(store: EditStore, sites = selectSite(getCluster()), doc = new Y.Doc()) {
  const { client, codes } = createStoreClient(store, sites);
  const provider = new YjsProvider(client, getDocumentId(), doc);
  provider.on("warning", ({ code }) => codes.push(code));
  onTestFinished(() => doc.destroy());
  return { client, provider, doc, text: doc.getText(), codes };
}

async function appendUpdates(updates: Uint8Array[]): Promise<void> {
  const session = createClient({ sites: selectSite(getCluster()) }).open(getDocumentId());
  await Promise.all(updates.map((update) => session.append(update)));
}

function getLists(doc: Y.Doc): string[][] {
  return LIST_NAMES.map((name) => doc.getArray<string>(name).toArray());
}

/** Returns a list that receives each state of `doc` that none of its authors had. */
function watchLists(doc: Y.Doc): string[] {
  const violations: string[] = [];
  doc.on("afterTransaction", () => {
    if (doc.store.pendingStructs || doc.store.pendingDs) violations.push("a missing dependency");
    if (doc.store.clients.size > 0 && getLists(doc).some((list) => list.length === 0)) {
      violations.push(JSON.stringify(getLists(doc)));
    }
  });
  return violations;
}

/** Returns replacements of list elements, each in one transaction or in two. No list is ever empty. */
function generateChanges(random: prng.PRNG, doc: Y.Doc, clientIds: number[]): Uint8Array[][] {
  return Array.from({ length: prng.int32(random, 1, 6) }, () => {
    doc.clientID = prng.oneOf(random, clientIds);
    const list = doc.getArray(prng.oneOf(random, LIST_NAMES));
    const insertElement = () => {
      if (prng.int32(random, 0, 5) === 0) doc.getText("padding").insert(0, PADDING);
      list.push([prng.word(random, 3, 8)]);
    };
    const deleteElement = () => list.delete(0);
    const steps = prng.bool(random)
      ? [insertElement, deleteElement]
      : [() => (insertElement(), deleteElement())];
    return steps.map((step) => captureTransaction(doc, step));
  });
}

const SENDERS = ["a provider", "a client without the document"];
const CASES = SENDERS.flatMap((sender) =>
  Array.from({ length: 20 }, (_, seed) => [sender, seed] as const),
);

test.each(CASES)("%s sends whole changes in their order, seed %i", async (sender, seed) => {
  const random = prng.create(seed);
  const author = new Y.Doc();
  const clientIds = [prng.uint32(random, 1, 1000), prng.uint32(random, 1001, 2 ** 31)];
  author.clientID = prng.oneOf(random, clientIds);
  const history = [
    captureTransaction(author, () =>
      LIST_NAMES.forEach((name) => author.getArray(name).push([""])),
    ),
    ...generateChanges(random, author, clientIds).flat(),
  ];
  const recent = generateChanges(random, author, clientIds).flat();
  const stored = generateChanges(random, author, [prng.oneOf(random, clientIds)]).flat();
  // A restore has lost the recent changes, or a reload came before their acks, or neither.
  const isLost = seed % 3 === 0;
  if (!isLost) history.push(...recent);
  if (seed % 3 === 1) stored.unshift(...recent);

  const expected = new Y.Doc();
  let appliedCount = -history.length;
  for (const update of [...history, ...stored]) {
    const trial = new Y.Doc();
    for (const data of [Y.encodeStateAsUpdate(expected), update]) Y.applyUpdate(trial, data);
    if (trial.store.pendingStructs || trial.store.pendingDs) break;
    Y.applyUpdate(expected, update);
    appliedCount++;
  }
  const isComplete = appliedCount === stored.length;

  await appendUpdates(history);
  const viewer = openEditor("london", undefined, { readOnly: true });
  const violations = [watchLists(viewer.doc)];
  await viewer.provider.waitSynced();
  const store = new FixedStore(getDocumentId(), [stored]);
  let codes: string[];
  if (sender === "a provider") {
    const editor = reloadEditor(store);
    violations.push(watchLists(editor.doc));
    await editor.provider.waitSynced();
    await expect.poll(() => getLists(editor.doc)).toEqual(getLists(expected));
    ({ codes } = editor);
  } else {
    ({ codes } = createStoreClient(store.enableBackgroundSending()));
  }
  if (isComplete) await expect.poll(() => store.editCount).toBe(0);
  else await expect.poll(() => codes).toContain("missing_yjs_dependency");
  await expect.poll(() => getLists(viewer.doc)).toEqual(getLists(expected));
  expect(violations.flat()).toEqual([]);
  expect(store.editCount).toBeGreaterThanOrEqual(stored.length - appliedCount);
});

test("a stored deletion waits for the pages with the content that its author saw", async () => {
  const author = new Y.Doc();
  const list = author.getArray("list");
  await appendUpdates([
    captureTransaction(author, () => list.push(["old"])),
    captureTransaction(author, () => author.getText().insert(0, PADDING)),
    captureTransaction(author, () => author.getText().insert(0, PADDING)),
    captureTransaction(author, () => list.push(["new"])),
  ]);
  const deletion = captureTransaction(author, () => list.delete(0));
  const { provider, doc } = reloadEditor(new FixedStore(getDocumentId(), [[deletion]]));
  const states: unknown[] = [];
  doc.getArray("list").observe(({ target }) => states.push(target.toJSON()));
  await provider.waitSaved();
  expect(states).toEqual([["new"]]);
});

test.each([1, 2])("an offline page shows the last state of a draft in %i queues", async (count) => {
  const author = new Y.Doc();
  const list = author.getArray<Y.Text>("list");
  const updates = [
    captureTransaction(author, () => list.push([new Y.Text("paragraph")])),
    captureTransaction(author, () => (list.delete(0), list.push([new Y.Text("heading")]))),
  ];
  const queues = count === 1 ? [updates] : updates.map((update) => [update]);
  const { client, provider, doc } = reloadEditor(new FixedStore(getDocumentId(), queues), []);
  const shown = doc.getArray<Y.Text>("list");
  await expect.poll(() => shown.length).toBe(1);
  expect(provider.state).toMatchObject({ isSaved: false, pendingCount: 2 });
  shown.get(0).insert(0, "typed ");
  client.setSites(selectSite(getCluster()));
  await provider.waitSaved();
  const viewer = openEditor("london");
  await viewer.provider.waitSynced();
  expect(viewer.doc.getArray("list").toJSON()).toEqual(["typed heading"]);
});

test("an offline page shows no content that a waiting update of its queue deletes", async () => {
  const author = new Y.Doc();
  await appendUpdates([captureTransaction(author, () => author.getText().insert(0, "saved"))]);
  author.clientID++;
  const list = author.getArray("list");
  const updates = [
    captureTransaction(author, () => list.push(["old"])),
    captureTransaction(author, () => author.getText().insert(5, "!")),
    captureTransaction(author, () => (list.delete(0), list.push(["new"]))),
  ];
  const { client, provider, doc } = reloadEditor(new FixedStore(getDocumentId(), [updates]), []);
  await expect.poll(() => provider.state.pendingCount).toBe(3);
  expect(doc.getArray("list").toJSON()).toEqual([]);
  client.setSites(selectSite(getCluster()));
  await provider.waitSaved();
  expect([doc.getArray("list").toJSON(), await readStoredText()]).toEqual([["new"], "saved!"]);
});

test("a stored deletion of cached content waits for the content that its author saw", async () => {
  const [author, cached] = [new Y.Doc(), new Y.Doc()];
  const list = author.getArray("list");
  const history = ["old", "new"].map((name) => captureTransaction(author, () => list.push([name])));
  await appendUpdates(history);
  Y.applyUpdate(cached, history[0]!);
  const store = new FixedStore(getDocumentId(), [
    [captureTransaction(author, () => list.delete(0))],
  ]);
  const { client, provider } = reloadEditor(store, [], cached);
  const states: unknown[] = [];
  cached.getArray("list").observe(({ target }) => states.push(target.toJSON()));
  await expect.poll(() => provider.state.pendingCount).toBe(1);
  client.setSites(selectSite(getCluster()));
  await provider.waitSaved();
  expect(states).toEqual([["new"]]);
});

test.each([
  ["has", "replacement"],
  ["lacks", "deleted"],
])("offline, a cache that %s what a stored deletion's author saw", async (state, expected) => {
  const authorStore = new FixedStore(getDocumentId(), []);
  const written = new Deferred<[PendingEdit[], QueueMetadata]>();
  authorStore.createQueue = () => ({
    addEdits: (edits, metadata) => {
      if (edits[0]!.clientSeq === 3) written.resolve([edits, metadata]);
      return Promise.resolve();
    },
    deleteEdits: async () => {},
    release() {},
  });
  const author = reloadEditor(authorStore);
  const [list, cached] = [author.doc.getArray("list"), new Y.Doc()];
  await author.provider.waitSynced();
  list.push(["deleted"]);
  Y.applyUpdate(cached, Y.encodeStateAsUpdate(author.doc));
  // The replacement does not depend on the content of another client ID.
  Y.applyUpdate(author.doc, encodeText("other", 7));
  if (state === "has") Y.applyUpdate(cached, Y.encodeStateAsUpdate(author.doc));
  await author.provider.waitSaved();
  author.client.setSites([]);
  author.doc.transact(() => (list.delete(0), list.push(["replacement"])));
  const [edits, metadata] = await written.promise;

  const store = new FixedStore(getDocumentId(), [[edits[0]!.data]], metadata);
  const { provider } = reloadEditor(store, [], cached);
  await expect.poll(() => provider.state.pendingCount).toBe(1);
  expect(cached.getArray("list").toJSON()).toEqual([expected]);
});

/** Returns the stored queue of a provider of `doc` in which `edit` has run offline. */
async function captureQueue(doc: Y.Doc, edit: () => unknown, isOpened: boolean) {
  const store = new FixedStore(getDocumentId(), []);
  const written = new Deferred<{ edits: PendingEdit[]; metadata: QueueMetadata }>();
  store.createQueue = () => ({
    addEdits: (edits, metadata) => Promise.resolve(written.resolve({ edits, metadata })),
    deleteEdits: async () => {},
    release() {},
  });
  const { client, provider } = reloadEditor(store, isOpened ? undefined : [], doc);
  if (isOpened) await provider.waitSynced();
  client.setSites([]);
  edit();
  const { edits, metadata } = await written.promise;
  provider.destroy();
  return { clientId: String(doc.clientID), edits, metadata, queue: store.createQueue() };
}

test.each([
  ["later", true],
  ["earlier", true],
  ["earlier", false],
])("a(n) %s queue's copy of a cache (loaded: %s) releases no deletion", async (order, isLoaded) => {
  const author = new Y.Doc();
  const history = ["old", "new"].map((name) =>
    captureTransaction(author, () => author.getArray("list").push([name])),
  );
  await appendUpdates(history);
  const [deleter, typist, doc] = [new Y.Doc(), new Y.Doc(), new Y.Doc()];
  for (const cached of isLoaded ? [typist, doc] : [typist]) Y.applyUpdate(cached, history[0]!);
  const queues = [
    await captureQueue(deleter, () => deleter.getArray("list").delete(0), true),
    await captureQueue(typist, () => typist.getText().insert(0, "typed"), false),
  ];
  if (order === "earlier") queues.reverse();
  const store = new FixedStore(getDocumentId(), []);
  store.claimQueues = () => Promise.resolve(queues.splice(0));

  const { client, provider, text } = reloadEditor(store, [], doc);
  await expect.poll(() => provider.state.pendingCount).toBe(2);
  const offlineState = [doc.getArray("list").toJSON(), text.toJSON()];
  expect(offlineState).toEqual(isLoaded ? [["old"], "typed"] : [[], ""]);
  client.setSites(selectSite(getCluster()));
  await provider.waitSaved();
  expect([doc.getArray("list").toJSON(), await readStoredText()]).toEqual([["new"], "typed"]);
});

test("an offline page shows all updates of a session that was never opened", async () => {
  const author = new Y.Doc();
  const updates = [
    captureTransaction(author, () => author.getText().insert(0, "draft!")),
    captureTransaction(author, () => author.getText().delete(5, 1)),
  ];
  const metadata = { ...OPENED_METADATA, historyId: undefined };
  const { text } = reloadEditor(new FixedStore(getDocumentId(), [updates], metadata), []);
  await expect.poll(() => text.toJSON()).toBe("draft");
});

test("an update without its dependency blocks no typing, and is saved when that arrives", async () => {
  const author = new Y.Doc();
  const [saved, lost, stored] = [
    captureTransaction(author, () => author.getText().insert(0, "old")),
    captureTransaction(author, () => author.getText("title").insert(0, "lost")),
    captureTransaction(author, () => {
      author.getText().delete(0, 3);
      author.getText().insert(0, "new");
    }),
  ];
  await appendUpdates([saved]);
  const store = new FixedStore(getDocumentId(), [[stored]]);
  const { provider, text } = reloadEditor(store);
  await provider.waitSynced();
  text.insert(0, "typed ");
  await expect.poll(() => provider.state.pendingCount).toBe(1);
  expect(provider.state).toMatchObject({
    isSaved: false,
    refusal: { code: "missing_yjs_dependency" },
  });
  expect([await readStoredText(), store.editCount]).toEqual(["typed old", 1]);

  await appendUpdates([lost]);
  await expect.poll(() => store.editCount).toBe(0);
  expect([await readStoredText(), provider.state.refusal]).toEqual(["typed new", undefined]);
});

test("stores the typing after a value that exceeds the quota, once that is deleted", async () => {
  const store = new FixedStore(getDocumentId(), []);
  const written = new Y.Doc();
  store.createQueue = () => ({
    addEdits: (edits) => {
      if (edits.some(({ data }) => data.length > 1000)) return Promise.reject(new Error("quota"));
      for (const { data } of edits) Y.applyUpdate(written, data);
      return Promise.resolve();
    },
    deleteEdits: async () => {},
    release() {},
  });
  const { doc, text, codes } = reloadEditor(store, []);
  doc.getMap("images").set("scan", new Uint8Array(2000));
  await expect.poll(() => codes).toContain("store_failed");
  text.insert(0, "typed");
  doc.getMap("images").delete("scan");
  await expect.poll(() => written.getText().toJSON()).toBe("typed");
});

test("stores a deletion from between disconnect and connect before the sync", async () => {
  const [author, doc] = [new Y.Doc(), new Y.Doc()];
  const saved = captureTransaction(author, () => author.getText().insert(0, "saved!"));
  Y.applyUpdate(doc, saved, "cache");
  const store = new FixedStore(getDocumentId(), []);
  store.createQueue = () => ({
    addEdits: (edits) => Promise.resolve(edits.forEach(({ data }) => Y.applyUpdate(author, data))),
    deleteEdits: async () => {},
    release() {},
  });
  const { provider, text } = reloadEditor(store, [], doc);
  provider.disconnect();
  text.delete(5, 1);
  provider.connect();
  await expect.poll(() => author.getText().toJSON()).toBe("saved");
});

test("a client without the document lets no queue overtake a refused one", async () => {
  const author = new Y.Doc();
  const [list, map] = [author.getArray("list"), author.getMap("map")];
  await appendUpdates([captureTransaction(author, () => list.push(["old"]))]);
  const refused = captureTransaction(author, () => {
    list.push(["new"]);
    map.set("nested", JSON.parse("[".repeat(600) + "]".repeat(600)));
  });
  const deletion = captureTransaction(author, () => list.delete(0));
  const store = new FixedStore(getDocumentId(), [[refused], [deletion]]);
  const { client, codes } = createStoreClient(store.enableBackgroundSending());
  await expect.poll(() => codes.length).toBeGreaterThanOrEqual(2);
  expect([(await client.read(getDocumentId())).seq, store.editCount]).toEqual([1, 2]);
});

test("applies queues together that depend on each other", async () => {
  const author = new Y.Doc();
  const [lost, first, second] = ["a", "b", "c"].map((letter) =>
    captureTransaction(author, () => author.getText().insert(0, letter)),
  );
  const store = new FixedStore(getDocumentId(), [[first!], [second!, lost!]]);
  const { provider, codes } = reloadEditor(store);
  await provider.waitSaved();
  expect([await readStoredText(), codes]).toEqual(["cba", []]);
});
