import { beforeEach, describe, expect, test } from "vitest";
import * as Y from "yjs";
import { Deferred } from "../src/async.ts";
import { MemoryEditStore } from "../src/memory-store.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { encodeText, FixedStore } from "./yjs-store.ts";

const getCluster = useCluster();
const residency = "europe";

test("labels a document in each way that creates one", async () => {
  const client = createClient({ sites: selectSite(getCluster()) });
  await client.create("plain");
  await client.create("created", { residency });
  await client.copy("plain", "copied", { residency });
  await client.updateYDoc("updated", (doc) => doc.getText().insert(0, "a"), { residency });
  await client.open("opened", { residency }).waitSynced();
  const provider = new YjsProvider(client, "provided", new Y.Doc(), { residency });
  const child = new Y.Doc({ guid: "child" });
  provider.doc.getMap().set("child", child);
  child.getText().insert(0, "a");
  await expect.poll(() => provider.state.isSaved).toBe(true);
  provider.destroy();
  const generatedId = await client.createWithPrefix("generated/", { residency });
  const ids = ["created", "copied", "updated", "opened", "provided", "provided/child", generatedId];
  for (const id of ids) expect((await client.locate(id)).residency, id).toBe(residency);

  const conflict = { code: "residency_conflict" };
  await expect(client.create("plain", { residency })).rejects.toMatchObject(conflict);
  await expect(client.open("plain", { residency }).waitSynced()).rejects.toMatchObject(conflict);
  await expect(client.create("other", { residency: "mars" })).rejects.toMatchObject({
    code: "residency_unsatisfiable",
  });
});

test("stored edits create their document with its label", async () => {
  const store = new MemoryEditStore();
  const client = createClient({ sites: [], store });
  const session = client.open("offline", { residency });
  session.submit(new Uint8Array([1]));
  const provider = new YjsProvider(client, "offline-yjs", new Y.Doc(), { residency });
  provider.doc.getText().insert(0, "a");
  session.close();
  provider.destroy();
  await expect.poll(() => client.exportStoredEdits()).toHaveLength(2);
  client.setSites(selectSite(getCluster()));
  for (const id of ["offline", "offline-yjs"]) {
    await expect.poll(async () => (await client.locate(id)).residency).toBe(residency);
  }
});

/** Returns an offline client whose store has a draft of `documentId` with the label. */
async function leaveDraft(documentId: string, store = new MemoryEditStore()) {
  const client = createClient({ sites: [], store });
  const provider = new YjsProvider(client, documentId, new Y.Doc(), { residency });
  provider.doc.getText().insert(0, "draft");
  provider.doc.destroy();
  await expect.poll(() => client.exportStoredEdits()).toHaveLength(1);
  return client;
}

test.each(["provider", "session"])(
  "a %s without the option creates the document with the label of its stored edits",
  async (kind) => {
    const client = await leaveDraft(`reloaded-${kind}`);
    const next =
      kind === "session"
        ? client.open(`reloaded-${kind}`)
        : new YjsProvider(client, `reloaded-${kind}`, new Y.Doc());
    client.setSites(selectSite(getCluster()));
    await next.waitSynced();
    expect((await client.locate(`reloaded-${kind}`)).residency).toBe(residency);
    await next.waitSaved();
  },
);

test("labelled edits that a slow store returns after the creation stay on the device", async () => {
  const store = new MemoryEditStore();
  const client = await leaveDraft("slow-store", store);
  const [claimQueues, answered] = [store.claimQueues.bind(store), new Deferred()];
  store.claimQueues = (id) => answered.promise.then(() => claimQueues(id));
  const provider = new YjsProvider(client, "slow-store", new Y.Doc());
  client.setSites(selectSite(getCluster()));
  await provider.session.waitSynced();
  answered.resolve();
  await expect.poll(() => provider.state.refusal?.code).toBe("residency_conflict");
  expect((await client.read("slow-store")).seq).toBe(0);
});

test.each(["its provider", "the client, after the provider was closed offline"])(
  "a subdocument gets the label of its root if it is created by %s",
  async (sender) => {
    const sites = selectSite(getCluster());
    const [client, rootId] = [createClient({ sites }), `root-${sender.length}`];
    await client.create(rootId, { residency });
    await client.create(`${rootId}/existing`);
    if (sender !== "its provider") client.setSites([]);
    const provider = new YjsProvider(client, rootId, new Y.Doc());
    for (const guid of ["new", "existing"])
      provider.doc.getMap<Y.Doc>().set(guid, new Y.Doc({ guid })).getText().insert(0, "text");
    if (sender !== "its provider") {
      provider.destroy();
      client.setSites(sites);
    }
    for (const [guid, expected] of [["new", residency], ["existing"]]) {
      await expect.poll(async () => (await client.read(`${rootId}/${guid}`)).seq).toBe(1);
      expect((await client.locate(`${rootId}/${guid}`)).residency).toBe(expected);
    }
  },
);

describe("a queue of 0.4.0 has a new subdocument of a labelled root", () => {
  let label: string | undefined;
  beforeEach(async () => {
    const [sites, documentId] = [selectSite(getCluster()), "released-root/page"];
    await createClient({ sites }).create("released-root", { residency });
    // That release does not store YjsSettings.rootId.
    const metadata = { subject: "", yjs: { keepDeleted: false } };
    const store = new FixedStore(documentId, [[encodeText("draft", 1)]], metadata);
    const client = createClient({ sites, store: store.enableBackgroundSending() });
    await expect.poll(() => store.editCount).toBe(0);
    label = (await client.locate(documentId)).residency;
  });
  test.fails("the subdocument gets the label", () => expect(label).toBe(residency));
});
