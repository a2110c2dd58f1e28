import { expect, test } from "vitest";
import * as Y from "yjs";
import { MemoryEditStore } from "../src/memory-store.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";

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
