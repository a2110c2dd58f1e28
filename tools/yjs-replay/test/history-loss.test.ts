/** y-websocket clients whose node keeps running while their document loses edits. */
import { rm } from "node:fs/promises";
import { expect, onTestFinished, test } from "vitest";
import { DevCluster } from "../../../web/testing/cluster.ts";
import type { Editor } from "../editor.ts";
import { ALL_PROVIDERS, openEditor } from "./fixtures.ts";

const DOCUMENT_ID = "notes";
const REVIVE = ["revive", "--accept-data-loss", "--concurrency=1024"];

/** Starts a cluster whose last three nodes hold the document, and its editors at the first node. */
async function startEditors() {
  const cluster = await DevCluster.start(["--sites", "7"]);
  onTestFinished(() => cluster.stop());
  for (const node of cluster.nodes) {
    await cluster.killNode(node);
    node.argv.push("--placement", "static");
    await cluster.restartNode(node);
  }
  const holders = cluster.nodes.slice(-3);
  await fetch(`${holders[0]!.client_url}/v1/docs/${DOCUMENT_ID}`, { method: "PUT" });
  const url = cluster.nodes[0]!.client_url;
  const editors = await Promise.all(
    ALL_PROVIDERS.map((Provider) => openEditor(url, DOCUMENT_ID, { Provider })),
  );
  await replaceEnding(editors, 0, "kept, removed");
  return { cluster, holders, editors };
}

/** Has each editor in turn replace the text from `index` on, and waits until all have the result. */
async function replaceEnding(editors: Editor[], index: number, ending: string): Promise<void> {
  for (const [editorIndex, { text }] of editors.entries()) {
    text.delete(index, text.length - index);
    text.insert(index, `${ending} ${editorIndex}`);
    const expected = text.toJSON();
    for (const editor of editors) {
      await editor.waitUntil("the edit arrives", () => editor.text.toJSON() === expected);
    }
  }
}

async function expectRecovery(cluster: DevCluster, editors: Editor[]): Promise<void> {
  await replaceEnding(editors, "kept, lost".length, ", later");
  for (const { client_url: url } of cluster.nodes.slice(0, 2)) {
    expect((await openEditor(url, DOCUMENT_ID)).text.toJSON()).toBe("kept, lost, later 3");
  }
}

test("clients send back what a revival has lost", { timeout: 300_000 }, async () => {
  const { cluster, holders, editors } = await startEditors();
  await cluster.killNode(holders[2]!);
  await replaceEnding(editors, "kept, ".length, "lost");
  for (const node of holders.slice(0, 2)) {
    await cluster.killNode(node);
    await rm(node.data_dir, { recursive: true });
  }
  // The survivor is not ready until the revival.
  cluster.restartNode(holders[2]!).catch(() => {});
  await Promise.all(holders.slice(0, 2).map((node) => cluster.restartNode(node)));
  const probeUrl = `${holders[2]!.admin_url}/readyz?exclude=recovery`;
  await expect.poll(async () => (await fetch(probeUrl)).ok, { timeout: 120_000 }).toBe(true);
  await cluster.runAdminCommand(REVIVE);
  await expectRecovery(cluster, editors);
});

test("clients send back what a restore has lost", { timeout: 300_000 }, async () => {
  const { cluster, holders, editors } = await startEditors();
  const backupPath = await cluster.createBackup();
  await replaceEnding(editors, "kept, ".length, "lost");
  await Promise.all(holders.map((node) => cluster.killNode(node)));
  for (const { site } of holders) await cluster.runAdminCommand(["site", "remove", "--lost", site]);
  // This revives the home shards, and reports that the document has no replica left.
  await expect(cluster.runAdminCommand(REVIVE)).rejects.toThrow("no quorum");
  await cluster.runAdminCommand(["restore", backupPath, "--document", DOCUMENT_ID]);
  await expectRecovery(cluster, editors);
});
