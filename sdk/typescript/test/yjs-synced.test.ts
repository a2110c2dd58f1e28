/** A provider's state covers its local store and its subdocuments, whenever an application reads it. */
import { expect, onTestFinished, test } from "vitest";
import * as Y from "yjs";
import { Deferred } from "../src/async.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";
import { encodeText, FixedStore } from "./yjs-store.ts";

const getCluster = useCluster();
const { getDocumentId, openEditor } = useYjsDocument(getCluster);

const addChild = (parent: Y.Doc) =>
  parent.getMap<Y.Doc>("children").set("child", new Y.Doc({ autoLoad: true }));
const getChild = (parent?: Y.Doc) => parent?.getMap<Y.Doc>("children").get("child");

test.each([
  { queues: [[encodeText("draft", 2)]], expected: "saved draft" },
  { queues: [], expected: "saved " },
])("a provider syncs to $expected only after it has read its store", async (parameters) => {
  const sites = selectSite(getCluster());
  await createClient({ sites }).open(getDocumentId()).append(encodeText("saved ", 1));
  const store = new FixedStore(getDocumentId(), parameters.queues);
  const [claimAllowed, claimed] = [new Deferred(), store.claimQueues()];
  store.claimQueues = () => claimAllowed.promise.then(() => claimed);
  const doc = new Y.Doc();
  onTestFinished(() => doc.destroy());
  const provider = new YjsProvider(createClient({ sites, store }), getDocumentId(), doc);
  const syncedText = provider.waitSynced().then(() => doc.getText().toJSON());
  await provider.session.waitSynced();
  expect([provider.state.isSynced, doc.getText().toJSON()]).toEqual([false, ""]);
  claimAllowed.resolve();
  expect(await syncedText).toBe(parameters.expected);
  await provider.waitSaved();
});

test("a provider is synced only with its nested subdocuments, also in an observer", async () => {
  const writer = openEditor();
  addChild(addChild(writer.doc)).getText().insert(0, "saved");
  await writer.provider.waitSaved();
  const { doc, provider } = openEditor("frankfurt");
  const states: boolean[] = [];
  doc.getMap("children").observe(() => states.push(provider.state.isSynced));
  provider.on("sync", (isSynced) => states.push(isSynced));
  await provider.waitSynced();
  expect(getChild(getChild(doc))?.getText().toJSON()).toBe("saved");
  expect(states).toEqual([false, true]);
});

test("an observer of a subdocument sees its change as unsaved", async () => {
  const { doc, provider } = openEditor();
  const text = addChild(doc).getText();
  await provider.waitSynced();
  await provider.waitSaved();
  const states: boolean[] = [];
  text.observe(() => states.push(provider.state.isSaved));
  text.insert(0, "unsent");
  expect(states).toEqual([false]);
  await provider.waitSaved();
});

test.each(["by its caller", "by a listener"])(
  "a subdocument that is loaded again %s has its unsaved changes",
  async (loader) => {
    const { client, doc, provider } = openEditor();
    await provider.waitSynced();
    client.setSites([]);
    addChild(doc).getText().insert(0, "old draft");
    if (loader === "by a listener")
      doc.on("subdocs", ({ added }) => added.forEach((child) => child.load()));
    const reloadChild = async (expected: string) => {
      getChild(doc)!.destroy();
      getChild(doc)!.load();
      await expect.poll(() => getChild(doc)!.getText().toJSON()).toBe(expected);
      return getChild(doc)!.getText();
    };
    (await reloadChild("old draft")).delete(0, 4);
    (await reloadChild("draft")).insert(5, " continued");
    expect(provider.state.isSaved).toBe(false);

    client.setSites(selectSite(getCluster()));
    await provider.waitSaved();
    const reader = openEditor("frankfurt");
    await reader.provider.waitSynced();
    expect(getChild(reader.doc)?.getText().toJSON()).toBe("draft continued");
  },
);
