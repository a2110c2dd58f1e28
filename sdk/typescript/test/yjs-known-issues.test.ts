/** Open bugs of stored Yjs updates. The README's known issues describe them. */
import { beforeEach, describe, expect, test } from "vitest";
import * as Y from "yjs";
import { Deferred } from "../src/async.ts";
import { MemoryEditStore } from "../src/memory-store.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";
import { captureTransaction, encodeText, FixedStore } from "./yjs-store.ts";

const getCluster = useCluster();
const { getDocumentId, createAdminClient, openEditor, readStoredText } = useYjsDocument(getCluster);

function appendUpdate(update: Uint8Array): Promise<unknown> {
  return createAdminClient().open(getDocumentId()).append(update);
}

/** Saves the text "old", and returns its replacement by "new", whose dependency the document lacks. */
async function createReplacement(): Promise<Uint8Array> {
  const author = new Y.Doc();
  await appendUpdate(captureTransaction(author, () => author.getText().insert(0, "old")));
  author.getText("title").insert(0, "lost by a restore");
  return captureTransaction(author, () => {
    author.getText().delete(0, 3);
    author.getText().insert(0, "new");
  });
}

/** Resolves when a client without the document has sent the queues of `store`, or has been refused. */
async function sendInBackground(store: FixedStore): Promise<void> {
  const sites = selectSite(getCluster());
  let isRefused = false;
  const client = createClient({ sites, store: store.enableBackgroundSending() });
  client.on("warning", (warning) => (isRefused ||= Reflect.get(warning, "retryable") === false));
  await expect.poll(() => isRefused || store.editCount === 0).toBe(true);
}

let text: string;

describe("a restore has lost the dependency of a stored update", () => {
  beforeEach(async () => {
    await sendInBackground(new FixedStore(getDocumentId(), [[await createReplacement()]]));
    text = await readStoredText();
  });
  test.fails("the update is applied", () => expect(text).toBe("new"));
});

describe("a cache and the document have different fields of an object under one ID", () => {
  let provider: YjsProvider;
  beforeEach(async () => {
    const encodeShape = (x: number) => {
      const author = Object.assign(new Y.Doc(), { clientID: 1 });
      return captureTransaction(author, () => author.getMap("shapes").set("shape", { x }));
    };
    await appendUpdate(encodeShape(1));
    const doc = new Y.Doc();
    Y.applyUpdate(doc, encodeShape(2), "cache");
    ({ provider } = openEditor("paris", doc));
    await provider.waitSynced();
  });
  test.fails("that is a conflict", () => expect(provider.state.refusal).toBeDefined());
});

describe("an editor ignores isEditable beside a stored deletion", () => {
  beforeEach(async () => {
    const [author, doc] = [new Y.Doc(), new Y.Doc()];
    const getList = (owner: Y.Doc) => owner.getArray<Y.Text>("list");
    const cache = captureTransaction(author, () => getList(author).push([new Y.Text("old")]));
    await appendUpdate(cache);
    const deletion = captureTransaction(author, () => getList(author).delete(0));
    Y.applyUpdate(doc, cache, "cache");
    const client = createClient({
      sites: [],
      store: new FixedStore(getDocumentId(), [[deletion]]),
    });
    const provider = new YjsProvider(client, getDocumentId(), doc);
    await expect.poll(() => provider.state.pendingCount).toBe(1);
    getList(doc).get(0).insert(0, "typed");
    client.setSites(selectSite(getCluster()));
    await provider.waitSynced();
    text = getList(doc).toJSON().join();
    doc.destroy();
  });
  test.fails("its typing is kept", () => expect(text).toContain("typed"));
});

describe("a cache lacks an insertion, and has the deletion of its neighbour", () => {
  beforeEach(async () => {
    const [author, doc] = [new Y.Doc(), new Y.Doc()];
    const getQuotation = (owner: Y.Doc) => owner.getArray<Y.Array<string>>("blocks").get(0);
    const updates = [
      () => author.getArray("blocks").push([Y.Array.from(["first"])]),
      () => getQuotation(author).push(["too large for the cache"]),
      () => getQuotation(author).delete(0),
    ].map((change) => captureTransaction(author, change));
    for (const update of updates) await appendUpdate(update);
    const { provider } = openEditor("paris", doc);
    for (const update of updates.toSpliced(1, 1)) Y.applyUpdate(doc, update, "cache");
    // Tiptap does this when it renders.
    if (getQuotation(doc).length === 0) doc.getArray("blocks").delete(0);
    await provider.waitSaved();
    text = JSON.stringify((await createAdminClient().readYDoc(getDocumentId())).getArray("blocks"));
  });
  test.fails("the insertion stays", () => expect(text).toContain("too large"));
});

describe("the store hangs with a stored draft", () => {
  beforeEach(async () => {
    const store = new FixedStore(getDocumentId(), [[encodeText("template", 1)]]);
    const client = createClient({ sites: selectSite(getCluster()), store });
    const [claimQueues, synced] = [store.claimQueues.bind(store), new Deferred()];
    store.claimQueues = () => synced.promise.then(claimQueues);
    const provider = new YjsProvider(client, getDocumentId(), new Y.Doc());
    await provider.waitSynced();
    text = provider.doc.getText().toJSON();
    synced.resolve();
    provider.doc.destroy();
  });
  test.fails("the synced document has it", () => expect(text).toBe("template"));
});

describe("the store has a queue without an author", () => {
  beforeEach(async () => {
    const store = new FixedStore(getDocumentId(), [[encodeText("draft", 1)]], null);
    const client = createClient({ sites: selectSite(getCluster()), store, subject: "next user" });
    const provider = new YjsProvider(client, getDocumentId(), new Y.Doc());
    await provider.waitSynced();
    text = provider.doc.getText().toJSON();
    provider.doc.destroy();
  });
  test.fails("the next user does not take it", () => expect(text).toBe(""));
});

test("a plain session cannot store a replacement without its dependency", async () => {
  await expect(appendUpdate(await createReplacement())).rejects.toMatchObject({
    code: "missing_yjs_dependency",
  });
  expect(await readStoredText()).toBe("old");
});

describe("a stored update has an invalid value that a later one deletes", () => {
  beforeEach(async () => {
    const author = new Y.Doc();
    const nested: unknown = JSON.parse("[".repeat(600) + "]".repeat(600));
    const updates = [
      captureTransaction(author, () => author.getMap("map").set("key", nested)),
      captureTransaction(author, () => author.getMap("map").delete("key")),
      captureTransaction(author, () => author.getText().insert(0, "typed")),
    ];
    await sendInBackground(new FixedStore(getDocumentId(), [updates]));
    text = await readStoredText();
  });
  test("a client without the document sends the queue", () => expect(text).toBe("typed"));
});

/** Runs each of `changes` in a new instance of one subdocument of `doc`. */
async function changeInstances(doc: Y.Doc, changes: ((page: Y.Doc) => unknown)[]): Promise<void> {
  const pages = doc.getMap<Y.Doc>("pages");
  pages.set("page", new Y.Doc({ guid: "page" }));
  for (const change of changes) {
    change(pages.get("page")!);
    await new Promise(setImmediate);
    pages.get("page")!.destroy();
  }
}

const insertText = (page: Y.Doc) => page.getText().insert(0, "typed");

describe("an earlier instance of a subdocument has stored an invalid value", () => {
  beforeEach(async () => {
    const pageId = `${getDocumentId()}/page`;
    const store = new MemoryEditStore();
    const doc = new Y.Doc();
    new YjsProvider(createClient({ sites: [], store }), getDocumentId(), doc);
    const nested: unknown = JSON.parse("[".repeat(600) + "]".repeat(600));
    await changeInstances(doc, [(page) => page.getMap("map").set("key", nested), insertText]);
    doc.destroy();
    await new Promise(setImmediate);
    const written = await store.claimQueues(pageId);
    expect(written).toHaveLength(2);
    // The next store lacks the queue of the root, for which a new subdocument waits.
    await createAdminClient().create(getDocumentId());
    const nextStore = new FixedStore(pageId, []).enableBackgroundSending();
    let releaseCount = 0;
    const queue = { ...nextStore.createQueue(), release: () => void releaseCount++ };
    nextStore.claimQueues = () => Promise.resolve(written.map((entry) => ({ ...entry, queue })));
    const client = createClient({ sites: selectSite(getCluster()), store: nextStore });
    await expect.poll(() => releaseCount).toBeGreaterThan(0);
    const { edits } = await client.readAll(pageId);
    text = Buffer.concat(edits.map(({ data }) => data)).toString();
  });
  test("a client without the document sends the next instance's queue", () =>
    expect(text).toContain("typed"));
});

test.each([
  ["a deletion of saved text", (text: Y.Text) => text.delete(0, 3)],
  ["an insertion into its text", (text: Y.Text) => text.insert(5, "dependent")],
])("%s does not overtake an earlier queue with an invalid value", async (_name, change) => {
  const author = new Y.Doc();
  await appendUpdate(captureTransaction(author, () => author.getText().insert(0, "old")));
  const refused = captureTransaction(author, () => {
    author.getText().insert(3, "paste");
    author.getMap("map").set("key", JSON.parse("[".repeat(600) + "]".repeat(600)));
  });
  author.clientID++;
  const later = captureTransaction(author, () => change(author.getText()));
  const store = new FixedStore(getDocumentId(), [[refused], [later]]).enableBackgroundSending();
  let refusalCount = 0;
  createClient({ sites: selectSite(getCluster()), store }).on("warning", () => refusalCount++);
  await expect.poll(() => refusalCount).toBeGreaterThanOrEqual(2);
  expect([store.editCount, (await createAdminClient().read(getDocumentId())).seq]).toEqual([2, 1]);
});

describe("a subdocument is edited and reloaded many times offline", () => {
  const editCount = 20;
  let pendingCount: number;
  beforeEach(async () => {
    const { client, doc, provider } = openEditor();
    client.setSites([]);
    await changeInstances(doc, Array<typeof insertText>(editCount).fill(insertText));
    ({ pendingCount } = provider.state);
  });
  test("the provider holds few copies of each update", () =>
    expect(pendingCount).toBeLessThan(3 * editCount));
});

describe.each([
  ["with a store", true],
  ["whose status listener", false],
])("a provider %s reconnects after it has unloaded an unsaved subdocument", (_name, hasStore) => {
  let isSaved: boolean;
  beforeEach(async () => {
    const [doc, store] = [new Y.Doc(), hasStore ? new MemoryEditStore() : null];
    const getToken = (id: string) =>
      id === getDocumentId() ? "" : Promise.reject(new Error("unavailable"));
    const client = createClient({ sites: selectSite(getCluster()), store, getToken, subject: "" });
    const provider = new YjsProvider(client, getDocumentId(), doc);
    await changeInstances(doc, [insertText]);
    const reconnect = ({ status }: { status: string }) => {
      if (status === "disconnected") provider.connect();
    };
    if (!hasStore) provider.on("status", reconnect);
    provider.disconnect();
    provider.off("status", reconnect);
    provider.connect();
    await provider.waitSynced();
    await provider.session.waitSaved();
    ({ isSaved } = provider.state);
    doc.destroy();
  });
  test("its edit counts as unsaved", () => expect(isSaved).toBe(false));
});
