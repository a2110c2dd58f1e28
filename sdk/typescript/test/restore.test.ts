/** Clients that have seen edits which a restore from a backup loses. */
import { beforeEach, describe, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";
import type { DevCluster } from "../../../web/testing/cluster.ts";
import type { ClaimedQueue, Client, EditQueue, EditStore } from "../src/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const [getOldCluster, getNewCluster] = [useCluster(), useCluster()];
let cluster: DevCluster;
beforeEach(() => void (cluster = getOldCluster()));
const { getDocumentId, createAdminClient, openEditor, readStoredText } = useYjsDocument(
  () => cluster,
);

/** Takes `client` offline, and restores the document to the cluster that the test then uses. */
async function restoreDocument(client: Client, backupPath: string): Promise<void> {
  client.setSites([]);
  cluster = getNewCluster();
  await cluster.runAdminCommand(["restore", backupPath, "--document", getDocumentId()]);
}

test.each([0, 5])(
  "a provider sends what was lost, after %i edits of the new history",
  async (count) => {
    const { client, provider, text } = openEditor();
    text.insert(0, "removed kept");
    await provider.waitSaved();
    const backupPath = await cluster.createBackup();
    text.delete(0, 8);
    text.insert(4, " lost");
    await provider.waitSaved();
    await restoreDocument(client, backupPath);
    const other = openEditor();
    await other.provider.waitSynced();
    for (let index = 0; index < count; index++) other.text.insert(0, "+");
    await other.provider.waitSaved();

    const codes: string[] = [];
    provider.on("warning", ({ code }) => codes.push(code));
    text.insert(text.length, " typed");
    client.setSites(selectSite(cluster));
    await provider.waitSaved();
    const expected = `${"+".repeat(count)}kept lost typed`;
    expect([await readStoredText(), text.toJSON()]).toEqual([expected, expected]);
    expect(codes).toContain("history_lost");
  },
);

test("an idle provider creates a document that the backup lacks", async () => {
  const { client, provider, text } = openEditor();
  text.insert(0, "recent");
  await provider.waitSaved();
  client.setSites(selectSite((cluster = getNewCluster())));
  await provider.waitSynced();
  await provider.waitSaved();
  expect(await readStoredText()).toBe("recent");
});

test("a provider without the option gives a document that a backup lacks its label again", async () => {
  await createAdminClient().create(getDocumentId(), { residency: "europe" });
  const { client, provider, text } = openEditor();
  text.insert(0, "recent");
  await provider.waitSaved();
  client.setSites(selectSite((cluster = getNewCluster())));
  await expect.poll(readStoredText).toBe("recent");
  expect((await client.locate(getDocumentId())).residency).toBe("europe");
});

// journal/bugs/libraries-drop-residency.md
describe("a backup lacks a labelled document whose y-websocket client names no label", () => {
  let residency: string | undefined;
  beforeEach(async () => {
    await createAdminClient().create(getDocumentId(), { residency: "europe" });
    const getServerUrl = () => `${cluster.getNode("paris").client_url.replace("http", "ws")}/yjs`;
    const doc = new Y.Doc();
    doc.getText().insert(0, "recent");
    for (cluster of [getOldCluster(), getNewCluster()]) {
      const options = { WebSocketPolyfill: WebSocket as never, disableBc: true };
      const provider = new WebsocketProvider(getServerUrl(), getDocumentId(), doc, options);
      onTestFinished(() => provider.destroy());
      await expect.poll(readStoredText).toBe("recent");
    }
    ({ residency } = await createAdminClient().locate(getDocumentId()));
  });
  test.fails("it is created with its label", () => expect(residency).toBe("europe"));
});

test("a session reports the loss, and its pending edits are applied once", async () => {
  const client = createClient({ sites: selectSite(cluster) });
  const session = client.open(getDocumentId());
  await session.append(Buffer.from("kept"));
  const backupPath = await cluster.createBackup();
  await session.append(Buffer.from("lost"));
  await restoreDocument(client, backupPath);
  const sites = selectSite(cluster);
  await createClient({ sites }).open(getDocumentId()).append(Buffer.from("other"));

  session.submit(Buffer.from("pending"));
  client.setSites(sites);
  await expect(session.waitSaved()).rejects.toHaveProperty("code", "history_lost");
  const resumed = client.open(getDocumentId(), { after: 1, historyId: session.historyId });
  await expect(resumed.waitSynced()).rejects.toHaveProperty("code", "history_lost");

  // This store never deletes, like one whose page closes right after each ack.
  const queue: EditQueue = { addEdits: async () => {}, deleteEdits: async () => {}, release() {} };
  const claimed: ClaimedQueue = {
    queue,
    clientId: session.clientId,
    edits: session.listPendingEdits(),
  };
  const store: EditStore = {
    createQueue: () => queue,
    claimQueues: () => Promise.resolve([claimed]),
  };
  for (let attempt = 0; attempt < 2; attempt++) {
    await createClient({ sites, store }).open(getDocumentId()).waitSaved();
  }
  const { edits } = await client.readAll(getDocumentId());
  expect(edits.map(({ data }) => Buffer.from(data).toString())).toEqual([
    "kept",
    "other",
    "pending",
  ]);
});
