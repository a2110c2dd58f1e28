/** Yjs moves a subdocument by removing one instance and adding another. */
import { expect, onTestFinished, test } from "vitest";
import * as Y from "yjs";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";
import { encodeText, FixedStore } from "./yjs-store.ts";

const getCluster = useCluster();
const { getDocumentId, openEditor } = useYjsDocument(getCluster);

const getPages = (doc: Y.Doc) => doc.getMap<Y.Doc>("pages");
const addPage = (doc: Y.Doc, key: string) =>
  getPages(doc).set(key, new Y.Doc({ guid: "page", autoLoad: true }));
const waitForTask = () => new Promise(setImmediate);

async function readMovedText() {
  const { doc, provider } = openEditor("frankfurt");
  await provider.waitSynced();
  return getPages(doc).get("moved")!.getText().toJSON();
}

test.each(["one transaction", "separate transactions"])(
  "a new subdocument that is inserted again and then removed in %s keeps its draft",
  async (mode) => {
    const { client, doc, provider } = openEditor();
    client.setSites([]);
    const createAndMove = () => {
      addPage(doc, "first").getText().insert(0, "draft");
      addPage(doc, "moved");
      getPages(doc).delete("first");
    };
    if (mode === "one transaction") doc.transact(createAndMove);
    else createAndMove();
    await waitForTask();
    expect(getPages(doc).get("moved")!.getText().toJSON()).toBe("draft");
    client.setSites(selectSite(getCluster()));
    await provider.waitSaved();
    expect(await readMovedText()).toBe("draft");
  },
);

test("a reloaded instance that is moved before its sync does not repeat IDs", async () => {
  const { doc, provider } = openEditor();
  const first = addPage(doc, "first");
  first.getText("other").insert(0, "saved");
  await provider.waitSaved();
  first.destroy();
  const second = getPages(doc).get("first")!;
  second.load();
  getPages(doc).delete("first");
  getPages(doc).set("moved", second).getText().insert(0, "typed");
  await provider.waitSynced();
  expect(provider.state.refusal).toBeUndefined();
  await provider.waitSaved();
  expect(await readMovedText()).toBe("typed");
});

test("the restored draft of an unloaded subdocument counts until it is saved", async () => {
  const store = new FixedStore(`${getDocumentId()}/page`, [[encodeText("draft", 1)]]);
  const claimQueues = store.claimQueues.bind(store);
  store.claimQueues = () => Promise.resolve([]);
  const sites = selectSite(getCluster());
  const [client, doc] = [createClient({ sites, store }), new Y.Doc()];
  onTestFinished(() => doc.destroy());
  const provider = new YjsProvider(client, getDocumentId(), doc);
  addPage(doc, "moved").destroy();
  await provider.waitSaved();
  client.setSites([]);
  store.claimQueues = claimQueues;
  const page = getPages(doc).get("moved")!;
  page.load();
  await expect.poll(() => page.getText().toJSON()).toBe("draft");
  page.destroy();
  expect(provider.state.isSaved).toBe(false);
  client.setSites(sites);
  await provider.waitSaved();
  expect(await readMovedText()).toBe("draft");
});

test("a nested draft survives a move of its parent in the transaction that adds both", async () => {
  const { client, doc } = openEditor();
  client.setSites([]);
  doc.transact(() => {
    const nested = getPages(addPage(doc, "first")).set("nested", new Y.Doc({ autoLoad: true }));
    nested.getText().insert(0, "draft");
    getPages(doc).delete("first");
    addPage(doc, "moved");
  });
  await waitForTask();
  expect(getPages(getPages(doc).get("moved")!).get("nested")!.getText().toJSON()).toBe("draft");
});

test("a provider reconnects after it has unloaded an unsaved subdocument", async () => {
  const { client, doc, provider } = openEditor();
  client.setSites([]);
  const page = addPage(doc, "moved");
  page.getText().insert(0, "draft");
  page.destroy();
  provider.disconnect();
  provider.connect();
  client.setSites(selectSite(getCluster()));
  await provider.waitSaved();
  expect(await readMovedText()).toBe("draft");
});

test("a subdocument that its own observer moves keeps that change", async () => {
  const { client, doc } = openEditor();
  client.setSites([]);
  const text = addPage(doc, "first").getText();
  text.observe(() => {
    addPage(doc, "moved");
    getPages(doc).delete("first");
  });
  text.insert(0, "draft");
  await waitForTask();
  expect(getPages(doc).get("moved")!.getText().toJSON()).toBe("draft");
});

test.each(["before", "after"])(
  "a nested draft is saved that is typed %s an observer of its parent moves that parent",
  async (order) => {
    const { doc, provider } = openEditor();
    const parent = addPage(doc, "first");
    await Promise.all([provider.waitSynced(), provider.waitSaved()]);
    getPages(parent).observe(() => {
      getPages(doc).delete("first");
      addPage(doc, "moved");
    });
    const addDraft = () => {
      const nested = getPages(parent).set("nested", new Y.Doc({ autoLoad: true }));
      nested.getText().insert(0, "draft");
    };
    if (order === "before") parent.transact(addDraft);
    else addDraft();
    await provider.waitSaved();
    const viewer = openEditor("frankfurt");
    await Promise.all([viewer.provider.waitSynced(), provider.waitSynced()]);
    for (const root of [doc, viewer.doc]) {
      const nested = getPages(getPages(root).get("moved")!).get("nested")!;
      expect(nested.getText().toJSON()).toBe("draft");
    }
  },
);

test.each(["before", "after"])(
  "a nested subdocument that is replaced %s its parent's move in one transaction repeats no IDs",
  async (order) => {
    const { client, doc, provider } = openEditor();
    client.setSites([]);
    const parent = addPage(doc, "moved");
    const addNested = () => getPages(parent).set("nested", new Y.Doc({ guid: "nested" }));
    addNested().getMap().set("first", 1);
    const nested = parent.transact(() => {
      const earlyInstance = order === "before" ? addNested() : undefined;
      addPage(doc, "moved");
      return earlyInstance ?? addNested();
    });
    nested.getMap().set("second", 2);
    await waitForTask();
    const map = getPages(getPages(doc).get("moved")!).get("nested")!.getMap();
    map.set("third", 3);
    client.setSites(selectSite(getCluster()));
    await provider.waitSynced();
    expect(map.toJSON()).toEqual({ first: 1, second: 2, third: 3 });
    await provider.waitSaved();
  },
);

test.each(["before disconnect", "before connect", "after connect"])(
  "a subdocument that is loaded again %s has its draft",
  async (order) => {
    const { client, doc, provider } = openEditor();
    client.setSites([]);
    const getPage = () => getPages(doc).get("moved")!;
    addPage(doc, "moved").getText().insert(0, "draft");
    getPage().destroy();
    if (order === "before disconnect") getPage().load();
    await waitForTask();
    provider.disconnect();
    if (order === "before connect") getPage().load();
    provider.connect();
    getPage().load();
    await waitForTask();
    getPage().getText().insert(5, " continued");
    client.setSites(selectSite(getCluster()));
    await provider.waitSaved();
    expect(await readMovedText()).toBe("draft continued");
  },
);
