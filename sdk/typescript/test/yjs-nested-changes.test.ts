/** Changes that Yjs reports late or never: in listeners, and in subdocuments that are unloaded. */
import { expect, onTestFinished, test, vi } from "vitest";
import * as Y from "yjs";
import { Deferred } from "../src/async.ts";
import { BivaneError, type ClientOptions } from "../src/index.ts";
import { MemoryEditStore } from "../src/memory-store.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { signToken } from "../../../web/testing/token-server.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";
import { encodeText, FixedStore } from "./yjs-store.ts";

const getCluster = useCluster();
const { getDocumentId, createAdminClient, openEditor, readStoredText } = useYjsDocument(getCluster);

const addChild = (parent: Y.Doc) =>
  parent.getMap<Y.Doc>("children").set("child", new Y.Doc({ guid: "child", autoLoad: true }));
const getChild = (parent: Y.Doc) => parent.getMap<Y.Doc>("children").get("child")!;

async function readChildText() {
  const { doc, provider } = openEditor("frankfurt");
  await provider.waitSynced();
  return getChild(doc).getText().toJSON();
}

/** Opens a document whose subdocuments get their tokens from `getChildToken`. */
async function openParent(
  getChildToken: () => string | Promise<string>,
  store?: ClientOptions["store"],
  rootToken = "",
  subject = "",
) {
  const getToken = (id: string) => (id === getDocumentId() ? rootToken : getChildToken());
  const client = createClient({ sites: selectSite(getCluster()), getToken, store, subject });
  const doc = new Y.Doc();
  onTestFinished(() => doc.destroy());
  const provider = new YjsProvider(client, getDocumentId(), doc);
  await provider.waitSynced();
  return { client, doc, provider };
}

function denyAccess(): never {
  throw new BivaneError("permission_denied", "no access");
}

test("waitSaved covers a change in an observer of a remote change", async () => {
  const [writer, bot] = [openEditor(), openEditor("london")];
  await bot.provider.waitSynced();
  const answer = "a".repeat(300_000);
  const closed = new Deferred();
  bot.text.observe((_, { local }) => {
    if (local) return;
    bot.text.insert(1, answer);
    void bot.provider.waitSaved().then(() => closed.resolve(bot.client.close()));
  });
  writer.text.insert(0, "?");
  await closed.promise;
  expect(await readStoredText()).toHaveLength(answer.length + 1);
});

test.each([true, false])("a running transaction is unsaved with connect: %s", async (connect) => {
  const { doc, provider, text } = openEditor("paris", undefined, { connect });
  await provider.waitSaved();
  doc.transact(() => {
    text.insert(0, "a");
    expect(provider.state.isSaved).toBe(false);
  });
});

test("a provider that is destroyed within a transaction sends its changes", async () => {
  const { doc, provider, text } = openEditor();
  await provider.waitSynced();
  doc.transact(() => {
    text.insert(0, "last");
    provider.destroy();
  });
  await expect.poll(readStoredText).toBe("last");
});

test("an exception in a listener of subdocs ends the provider", async () => {
  const { doc, provider, text } = openEditor();
  addChild(doc).destroy();
  await provider.waitSaved();
  doc.once("subdocs", denyAccess);
  expect(() => getChild(doc).load()).toThrow("no access");
  text.insert(0, "unreported");
  await expect(provider.waitSaved()).rejects.toMatchObject({ code: "invalid_yjs_document" });
});

test.each(["observer", "update listener", "transaction"])(
  "a subdocument that its %s unloads keeps that change",
  async (unloader) => {
    const { doc, provider } = openEditor();
    const child = addChild(doc);
    await Promise.all([provider.waitSynced(), provider.waitSaved()]);
    if (unloader === "observer") child.getText().observe(() => child.destroy());
    if (unloader === "update listener") child.once("update", () => child.destroy());
    child.transact(() => {
      child.getText().insert(0, "first");
      if (unloader === "transaction") child.destroy();
      child.getText().insert(5, " second");
    });
    await expect.poll(() => provider.state.isSaved).toBe(true);
    expect(await readChildText()).toBe("first second");
  },
);

test("a refused subdocument without changes is no error, and is saved once its store is read", async () => {
  const store = new FixedStore(getDocumentId(), []);
  const { doc, provider } = await openParent(denyAccess, store);
  let answerClaim!: (queues: []) => void;
  store.claimQueues = () => new Promise((resolve) => (answerClaim = resolve));
  addChild(doc);
  await provider.waitSynced();
  await expect.poll(() => provider.state.pendingCount).toBe(0);
  expect(provider.state).toMatchObject({ isSaved: false, error: undefined });
  answerClaim([]);
  await provider.waitSaved();
  expect(provider.state.error).toBeUndefined();
});

test("the changes of a refused subdocument are saved when it is loaded again with access", async () => {
  let hasAccess = false;
  const { doc, provider } = await openParent(() => (hasAccess ? "" : denyAccess()));
  addChild(doc).getText().insert(0, "draft");
  await expect(provider.waitSaved()).rejects.toMatchObject({ code: "permission_denied" });
  getChild(doc).destroy();
  expect(provider.state.isSaved).toBe(false);
  hasAccess = true;
  getChild(doc).load();
  await expect.poll(() => provider.state).toMatchObject({ isSaved: true, error: undefined });
  expect(await readChildText()).toBe("draft");
});

test.each(["reloaded", "moved"])(
  "a %s subdocument with unsaved changes refuses the next user's token",
  async (mode) => {
    let sub = "first";
    const { client, doc, provider } = await openParent(() =>
      signToken({ sub, prefix: "", permissions: ["admin"] }),
    );
    const child = addChild(doc);
    await Promise.all([provider.waitSynced(), provider.waitSaved()]);
    sub = "second";
    client.setSites([]);
    child.getText().insert(0, "draft");
    if (mode === "reloaded") {
      child.destroy();
      getChild(doc).load();
    } else {
      doc.getMap("children").set("moved", new Y.Doc({ guid: "child" }));
      doc.getMap("children").delete("child");
    }
    const codes: string[] = [];
    provider.on("warning", ({ code }) => codes.push(code));
    client.setSites(selectSite(getCluster()));
    // The earlier instance still has the first user's token.
    await expect.poll(() => codes).toContain("permission_denied");
  },
);

test("the error of a deleted subdocument ends when it is removed", async () => {
  const { doc, provider } = openEditor();
  const child = addChild(doc);
  await provider.waitSynced();
  await createAdminClient().delete(`${getDocumentId()}/child`);
  child.getText().insert(0, "late");
  await expect(provider.waitSaved()).rejects.toMatchObject({ code: "deleted" });
  child.destroy();
  expect(provider.state.isSaved).toBe(false);
  doc.getMap("children").delete("child");
  await provider.waitSaved();
  expect(provider.state.error).toBeUndefined();
});

test.each(["a move in one transaction", "a move of the instance"])(
  "a subdocument keeps its unsaved changes through %s",
  async (operation) => {
    const { client, doc, provider } = openEditor();
    await provider.waitSynced();
    client.setSites([]);
    const child = addChild(doc);
    child.getText().insert(0, "draft");
    if (operation === "a move in one transaction") {
      addChild(doc);
    } else {
      doc.getMap("children").delete("child");
      doc.getMap("children").set("child", child);
    }
    await expect.poll(() => getChild(doc).getText().toJSON()).toBe("draft");
    client.setSites(selectSite(getCluster()));
    await provider.waitSaved();
    getChild(doc).getText().insert(5, " continued");
    await provider.waitSaved();
    expect(await readChildText()).toBe("draft continued");
  },
);

test("reloading a subdocument offline neither stores its saved content nor keeps its sessions", async () => {
  const store = new MemoryEditStore();
  const createQueue = store.createQueue.bind(store);
  let storedBytes = 0;
  store.createQueue = (...name) => {
    const queue = createQueue(...name);
    const addEdits: typeof queue.addEdits = (edits, metadata) => {
      for (const { data } of edits) storedBytes += data.length;
      return queue.addEdits(edits, metadata);
    };
    return { ...queue, addEdits };
  };
  const { client, doc, provider } = await openParent(() => "", store);
  addChild(doc).getText("saved").insert(0, "a".repeat(100_000));
  await provider.waitSaved();
  client.setSites([]);
  storedBytes = 0;
  getChild(doc).getText().insert(0, "x");
  for (let reloadCount = 0; reloadCount < 5; reloadCount++) {
    getChild(doc).destroy();
    getChild(doc).load();
    await new Promise(setImmediate);
  }
  getChild(doc).getText("other").insert(0, "y");
  expect(provider.state.pendingCount).toBe(2);
  client.setSites(selectSite(getCluster()));
  await provider.waitSaved();
  expect(storedBytes).toBeLessThan(1000);
  expect(await readChildText()).toBe("x");
});

test("the changes of a subdocument that never had a token are not sent with the next user's", async () => {
  const signUserToken = (sub: string) => signToken({ sub, prefix: "", permissions: ["admin"] });
  let nextToken = "";
  const rootToken = await signUserToken("first");
  const { doc, provider } = await openParent(
    () => nextToken || denyAccess(),
    undefined,
    rootToken,
    "first",
  );
  addChild(doc).getText().insert(0, "draft");
  await expect(provider.waitSaved()).rejects.toMatchObject({ code: "permission_denied" });
  getChild(doc).destroy();
  nextToken = await signUserToken("second");
  const codes: string[] = [];
  provider.on("warning", ({ code }) => codes.push(code));
  getChild(doc).load();
  await expect.poll(() => codes).toContain("permission_denied");
  expect(provider.state).toMatchObject({ isSaved: false, error: { code: "permission_denied" } });
  expect(await readChildText()).toBe("");
});

test("a refused subdocument is an error once its store shows edits", async () => {
  const store = new FixedStore(getDocumentId(), []);
  const { doc, provider } = await openParent(denyAccess, store);
  const childStore = new FixedStore(`${getDocumentId()}/child`, [[encodeText("draft", 1)]]);
  const refused = new Promise((resolve) => provider.on("warning", resolve));
  store.claimQueues = () => refused.then(() => childStore.claimQueues());
  addChild(doc);
  await refused;
  await new Promise(setImmediate);
  expect(provider.state).toMatchObject({ isSaved: false, error: { code: "permission_denied" } });
});

test("a subdocument that one update adds and removes is not opened", async () => {
  let tokenCount = 0;
  const { doc, provider } = await openParent(() => (tokenCount++, ""));
  const author = new Y.Doc({ gc: false });
  addChild(author);
  author.getMap("children").delete("child");
  Y.applyUpdate(doc, Y.encodeStateAsUpdate(author));
  await Promise.all([provider.waitSynced(), provider.waitSaved()]);
  expect(tokenCount).toBe(0);
});

test("a refused draft is saved by an instance that is unloaded at once", async () => {
  let hasAccess = false;
  const { doc, provider } = await openParent(() => (hasAccess ? "" : denyAccess()));
  addChild(doc).getText().insert(0, "draft");
  await expect(provider.waitSaved()).rejects.toMatchObject({ code: "permission_denied" });
  getChild(doc).destroy();
  hasAccess = true;
  getChild(doc).load();
  await getChild(doc).whenLoaded;
  getChild(doc).destroy();
  await expect.poll(() => provider.state).toMatchObject({ isSaved: true, error: undefined });
});

test("another user's stored edits make a refused subdocument no error", async () => {
  const store = new FixedStore(getDocumentId(), [[encodeText("draft", 1)]], { subject: "first" });
  const client = createClient({
    sites: selectSite(getCluster()),
    store,
    subject: "second",
    getToken: (id) =>
      id === getDocumentId()
        ? signToken({ sub: "second", prefix: "", permissions: ["admin"] })
        : denyAccess(),
  });
  const provider = new YjsProvider(client, getDocumentId(), new Y.Doc());
  onTestFinished(provider.destroy);
  const refused = new Promise((resolve) => provider.on("warning", resolve));
  const claimed = store.claimQueues();
  store.claimQueues = () => refused.then(() => claimed);
  addChild(provider.doc);
  await provider.waitSaved();
  expect(provider.state.error).toBeUndefined();
});

test("a reloaded subdocument's stored queue names the one that it continues", async () => {
  const store = new MemoryEditStore();
  const { client, doc, provider } = await openParent(() => "", store);
  client.setSites([]);
  addChild(doc).getText().insert(0, "first");
  getChild(doc).destroy();
  getChild(doc).getText().insert(0, "second");
  await new Promise(setImmediate);
  provider.destroy();
  await new Promise(setImmediate);
  const queues = await store.claimQueues(`${getDocumentId()}/child`);
  expect(queues.map(({ metadata }) => metadata?.adoptedClientIds)).toEqual([
    [],
    [queues[0]!.clientId],
  ]);
});

test("a moved subdocument stores its edits with the earlier instance's author", async () => {
  const store = new FixedStore(getDocumentId(), []);
  const token = await signToken({ sub: "first", prefix: "", permissions: ["admin"] });
  let isOnline = true;
  const getToken = () => (isOnline ? token : Promise.reject(new Error("offline")));
  const { client, doc, provider } = await openParent(getToken, store, "", "first");
  const child = addChild(doc);
  await provider.waitSynced();
  isOnline = false;
  client.setSites([]);
  child.getText().insert(0, "draft");
  const [queue, storedSubject] = [store.createQueue(), new Deferred<string | undefined>()];
  queue.addEdits = (_, { subject }) => Promise.resolve(storedSubject.resolve(subject));
  store.createQueue = () => queue;
  const moved = doc.getMap<Y.Doc>("children").set("moved", new Y.Doc({ guid: "child" }));
  doc.getMap("children").delete("child");
  moved.getText().insert(0, "typed");
  expect(await storedSubject.promise).toBe("first");
});

test.each(["unloaded", "reloaded"])(
  "the stored edit of a subdocument that was %s is unsaved while the store cannot be read",
  async (mode) => {
    const store = new MemoryEditStore();
    const { client, doc, provider } = await openParent(() => "", store);
    const child = addChild(doc);
    await provider.waitSynced();
    await provider.waitSaved();
    client.setSites([]);
    child.getText().insert(0, "draft");
    const claimQueues = vi.spyOn(store, "claimQueues").mockRejectedValue(new Error("injected"));
    child.destroy();
    if (mode === "reloaded") getChild(doc).load();
    client.setSites(selectSite(getCluster()));
    await provider.waitSynced();
    await expect.poll(() => claimQueues.mock.settledResults).not.toEqual([]);
    expect(provider.state.isSaved).toBe(false);

    claimQueues.mockRestore();
    await provider.waitSaved();
    expect(await readChildText()).toBe("draft");
    if (mode === "reloaded") expect(getChild(doc).getText().toJSON()).toBe("draft");
  },
);

test("an unloaded subdocument is saved although the store never works", async () => {
  const store = new MemoryEditStore();
  const fail = () => Promise.reject(new Error("injected"));
  store.claimQueues = fail;
  store.createQueue = () => ({ addEdits: fail, deleteEdits: fail, release() {} });
  const { client, doc, provider } = await openParent(() => "", store);
  client.setSites([]);
  addChild(doc).getText().insert(0, "draft");
  getChild(doc).destroy();
  client.setSites(selectSite(getCluster()));
  await provider.waitSaved();
  expect(await readChildText()).toBe("draft");
});
