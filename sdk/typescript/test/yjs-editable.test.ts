/** What a user types while `state.isEditable` is true is kept. */
import * as prng from "lib0/prng";
import { expect, onTestFinished, test } from "vitest";
import * as Y from "yjs";
import { Deferred } from "../src/async.ts";
import type { EditStore } from "../src/index.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { computeStateDigest } from "../src/yjs/updates.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";
import { captureTransaction, encodeText, FixedStore, OPENED_METADATA } from "./yjs-store.ts";

const getCluster = useCluster();
const { getDocumentId, createAdminClient, openEditor } = useYjsDocument(getCluster);

const getList = (doc: Y.Doc) => doc.getArray<Y.Text>("list");

function openOffline(store: EditStore, doc = new Y.Doc()) {
  const client = createClient({ sites: [], store });
  const provider = new YjsProvider(client, getDocumentId(), doc);
  onTestFinished(() => doc.destroy());
  const goOnline = () => {
    client.setSites(selectSite(getCluster()));
    return provider.waitSynced();
  };
  return { provider, doc, goOnline };
}

async function appendUpdates(updates: Uint8Array[]): Promise<void> {
  const session = createAdminClient().open(getDocumentId());
  await Promise.all(updates.map((update) => session.append(update)));
}

/** Returns a cache that lacks saved content, and a stored update that replaces the element that it shows. */
async function createOutdatedCache() {
  const author = new Y.Doc();
  const cache = captureTransaction(author, () => getList(author).push([new Y.Text("deleted")]));
  const later = captureTransaction(author, () => author.getText().insert(0, "after the cache"));
  await appendUpdates([cache, later]);
  const replacement = captureTransaction(author, () => {
    getList(author).delete(0);
    getList(author).push([new Y.Text("replacement")]);
  });
  return { cache, replacement };
}

test.each(["before", "after"])(
  "a cache that loads %s the store, and lacks saved content from before a stored deletion, is read-only until the sync",
  async (order) => {
    const { cache, replacement } = await createOutdatedCache();
    const doc = new Y.Doc();
    if (order === "before") Y.applyUpdate(doc, cache, "cache");
    const { provider, goOnline } = openOffline(
      new FixedStore(getDocumentId(), [[replacement]]),
      doc,
    );
    const editableTexts: string[] = [];
    const recordState = () => {
      if (provider.state.isEditable) editableTexts.push(getList(doc).toJSON().join());
    };
    recordState();
    provider.on("state", recordState);
    await expect.poll(() => provider.state.pendingCount).toBe(1);
    if (order === "after") Y.applyUpdate(doc, cache, "cache");
    expect(provider.state.isEditable).toBe(false);
    await goOnline();
    expect(editableTexts).not.toContain("deleted");
    expect(editableTexts).toContain("replacement");
  },
);

test("only a Y.Doc with cached content waits for the store, and only at its first connect", async () => {
  const store = new FixedStore(getDocumentId(), []);
  let claim = new Deferred<[]>();
  store.claimQueues = () => claim.promise;
  const { provider, doc } = openOffline(store);
  doc.getText().insert(0, "typed");
  expect(provider.state.isEditable).toBe(true);
  Y.applyUpdate(doc, encodeText("cached", 1), "cache");
  expect(provider.state.isEditable).toBe(false);
  claim.resolve([]);
  await expect.poll(() => provider.state.isEditable).toBe(true);

  claim = new Deferred();
  provider.disconnect();
  expect(provider.state.isEditable).toBe(true);
  provider.connect();
  expect(provider.state.isEditable).toBe(true);
});

test("a synced document is not editable while its store hangs", async () => {
  await appendUpdates([encodeText("saved", 1)]);
  const [store, claim] = [new FixedStore(getDocumentId(), []), new Deferred<[]>()];
  store.claimQueues = () => claim.promise;
  const { provider, goOnline } = openOffline(store);
  await goOnline();
  expect(provider.state.isEditable).toBe(false);
  claim.resolve([]);
  await expect.poll(() => provider.state.isEditable).toBe(true);
});

test("a stored update that can never be applied leaves the synced document editable", async () => {
  const author = new Y.Doc();
  await appendUpdates([captureTransaction(author, () => author.getText().insert(0, "old"))]);
  author.getText("title").insert(0, "lost by a restore");
  const replacement = captureTransaction(author, () => {
    author.getText().delete(0, 3);
    author.getText().insert(0, "new");
  });
  const { provider, goOnline } = openOffline(new FixedStore(getDocumentId(), [[replacement]]));
  await goOnline();
  expect(provider.state).toMatchObject({
    isEditable: true,
    refusal: { code: "missing_yjs_dependency" },
  });
});

test("a subdocument with an outdated cache makes its provider read-only", async () => {
  const { cache, replacement } = await createOutdatedCache();
  const store = new FixedStore(getDocumentId(), [[replacement]]);
  const claimQueues = store.claimQueues.bind(store);
  store.claimQueues = (id?: string) =>
    id === getDocumentId() ? Promise.resolve([]) : claimQueues();
  const { provider, doc } = openOffline(store);
  const page = doc.getMap<Y.Doc>("pages").set("page", new Y.Doc());
  await expect.poll(() => provider.state.pendingCount).toBe(2);
  expect(provider.state.isEditable).toBe(true);
  Y.applyUpdate(page, cache, "cache");
  expect(provider.state.isEditable).toBe(false);
});

test("a provider that can never save a change is not editable", async () => {
  await appendUpdates([encodeText("first", 1)]);
  const conflicting = new Y.Doc();
  Y.applyUpdate(conflicting, encodeText("other", 1), "cache");
  const [viewer, editor] = [openEditor("paris", undefined, { readOnly: true }), openEditor()];
  const providers = [viewer, openEditor("paris", conflicting), editor].map(
    ({ provider }) => provider,
  );
  await Promise.all(providers.map((provider) => provider.waitSynced()));
  expect(providers.map(({ state }) => state.isEditable)).toEqual([false, false, true]);
  await editor.client.delete(getDocumentId());
  await expect.poll(() => editor.provider.state.isEditable).toBe(false);
});

test("over seeded caches and stored queues, what is typed offline is kept if that is allowed", async () => {
  const counts = { editable: 0, readOnly: 0 };
  for (let seed = 0; seed < 60; seed++) {
    const [random, author, documentId] = [
      prng.create(seed),
      new Y.Doc(),
      `${getDocumentId()}-${seed}`,
    ];
    const list = getList(author);
    const updates = Array.from({ length: prng.int32(random, 2, 10) }, () =>
      captureTransaction(author, () => {
        if (list.length > 0 && prng.bool(random))
          list.delete(prng.int32(random, 0, list.length - 1));
        list.insert(prng.int32(random, 0, list.length), [new Y.Text("text")]);
      }),
    );
    const savedCount = prng.int32(random, 1, updates.length - 1);
    const session = createAdminClient().open(documentId);
    await Promise.all(updates.slice(0, savedCount).map((update) => session.append(update)));
    const doc = new Y.Doc();
    // The cache lacks none of the saved deletions, which would be like those of another user.
    const isComplete = prng.bool(random);
    for (const update of updates.slice(0, savedCount)) Y.applyUpdate(doc, update, "cache");
    if (!isComplete) author.getText().insert(0, "seen by the author");
    const metadata = { ...OPENED_METADATA, stateDigest: computeStateDigest(author) };
    const store = new FixedStore(documentId, [updates.slice(savedCount)], metadata);
    const client = createClient({ sites: [], store });
    const provider = new YjsProvider(client, documentId, doc);
    await expect.poll(() => provider.state.pendingCount).toBeGreaterThan(0);
    await new Promise(setImmediate);

    const { isEditable } = provider.state;
    counts[isEditable ? "editable" : "readOnly"]++;
    if (isComplete) expect(isEditable, `seed ${seed}`).toBe(true);
    const texts = isEditable ? getList(doc).toArray() : [];
    for (const text of texts) text.insert(0, "typed");
    client.setSites(selectSite(getCluster()));
    await provider.waitSaved();
    expect(provider.state.isEditable).toBe(true);
    expect(getList(doc).toJSON().join().split("typed"), `seed ${seed}`).toHaveLength(
      texts.length + 1,
    );
    doc.destroy();
    client.close();
  }
  expect(Math.min(counts.editable, counts.readOnly)).toBeGreaterThan(5);
});

test("half of a change from a cache with a gap is refused, and not sent", async () => {
  const [author, doc] = [new Y.Doc(), new Y.Doc()];
  const saved = captureTransaction(author, () => author.getText().insert(0, "old"));
  await appendUpdates([saved]);
  author.getText("paste").insert(0, "too large for the cache");
  const replacement = captureTransaction(author, () => {
    author.getText().delete(0, 3);
    author.getText().insert(0, "new");
  });
  for (const update of [saved, replacement]) Y.applyUpdate(doc, update, "cache");
  const { provider, client } = openEditor("paris", doc);
  await provider.waitSynced();
  const refusal = { code: "missing_yjs_dependency" };
  expect(provider.state).toMatchObject({ isSaved: false, isEditable: false, refusal });
  expect((await client.readYDoc(getDocumentId())).getText().toJSON()).toBe("old");

  Y.applyUpdate(doc, Y.encodeStateAsUpdate(author), "another provider");
  await provider.waitSaved();
  expect((await client.readYDoc(getDocumentId())).getText().toJSON()).toBe("new");
});

test("a local deletion without a session is not taken for half of a cache's change", async () => {
  const { provider, client, doc, text } = openEditor();
  text.insert(0, "saved");
  await provider.waitSaved();
  const author = new Y.Doc();
  author.getText("other").insert(0, "missing from the cache");
  const pending = captureTransaction(author, () => author.getText("other").insert(0, "pending"));
  Y.applyUpdate(doc, pending, "cache");
  provider.disconnect();
  text.delete(0, 1);
  provider.connect();
  await provider.waitSynced();
  expect(provider.state).toMatchObject({ isEditable: true, refusal: undefined });
  await provider.waitSaved();
  expect((await client.readYDoc(getDocumentId())).getText().toJSON()).toBe("aved");
});
