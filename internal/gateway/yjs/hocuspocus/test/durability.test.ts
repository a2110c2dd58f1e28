/** Checks that "synced" and a count of 0 mean stored. */
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { expect, onTestFinished, test } from "vitest";
import * as Y from "yjs";
import { YjsProvider } from "../../../../../sdk/typescript/src/yjs/index.ts";
import {
  createClient,
  selectSite,
  useCluster,
} from "../../../../../sdk/typescript/test/fixtures.ts";
import type { ClusterNode } from "../../../../../web/testing/cluster.ts";
import { FaultProxy } from "../../../../../web/testing/proxy.ts";
import { createProvider, createSocket, getText, isSaved, type Version } from "./providers.ts";

const VERSIONS: Version[] = [2, 3, 4];
const getCluster = useCluster();
const getClient = ({ site }: ClusterNode) =>
  createClient({ sites: selectSite(getCluster(), site) });

/** Stops `nodes` until the returned function is called. */
function pauseNodes(nodes: ClusterNode[]): () => void {
  const resume = () => nodes.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
  nodes.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
  onTestFinished(resume);
  return resume;
}

const OFFLINE_EDITS: Record<string, (text: Y.Text) => void> = {
  insertions: (text) => [..."offline"].forEach((letter) => text.insert(0, letter)),
  deletions: (text) => [0, 1, 2].forEach(() => text.delete(0, 1)),
  both: (text) => [0, 1, 2].forEach((index) => (index ? text.delete(0, 1) : text.insert(0, "xyz"))),
};

test.each(
  VERSIONS.flatMap((version) => Object.keys(OFFLINE_EDITS).map((kind) => [version, kind] as const)),
)("version %i: queued %s do not lower the count for a later edit", async (version, kind) => {
  const [entry, name] = [getCluster().nodes[0]!, randomUUID()];
  const proxy = await FaultProxy.start(entry.client_url, 100);
  onTestFinished(() => proxy.close());
  const socket = createSocket(version, proxy.url);
  const provider = createProvider(version, socket, name);
  getText(provider).insert(0, "online");
  await expect.poll(() => isSaved(provider)).toBe(true);
  const observer = new YjsProvider(getClient(entry), name, new Y.Doc(), { readOnly: true });
  onTestFinished(observer.destroy);
  await observer.waitSynced();

  proxy.resetConnections("refuse");
  await expect.poll(() => provider.synced).toBe(false);
  OFFLINE_EDITS[kind]!(getText(provider));
  // The observer is 50 ms nearer, so it has each stored edit before the provider has its ack.
  const getMissing = () => getText(provider).length - observer.doc.getText("text").length;
  const missingAtZero: number[] = [];
  provider.on(
    "unsyncedChanges",
    () => provider.hasUnsyncedChanges || missingAtZero.push(getMissing()),
  );
  proxy.mode = "forward";
  await expect.poll(() => socket.status).toBe("connected");
  for (let index = 0; index < 20; index++) {
    getText(provider).insert(0, "live");
    await sleep(20);
  }
  await expect.poll(() => isSaved(provider)).toBe(true);
  expect(missingAtZero).toEqual([0]);
  expect(provider.unsyncedChanges).toBe(0);
});

test("a deletion during the handshake does not leave the count above 0", async () => {
  const proxy = await FaultProxy.start(getCluster().nodes[0]!.client_url, 100);
  onTestFinished(() => proxy.close());
  const provider = createProvider(4, createSocket(4, proxy.url), randomUUID());
  getText(provider).insert(0, "online");
  await expect.poll(() => isSaved(provider)).toBe(true);
  // The node receives this after its first message, as it would receive a queued deletion.
  provider.on(
    "open",
    () =>
      proxy.connectionTimes.length === 2 && setTimeout(() => getText(provider).delete(0, 1), 80),
  );
  proxy.resetConnections();
  await expect.poll(() => getText(provider).toJSON()).toBe("nline");
  await expect.poll(() => isSaved(provider)).toBe(true);
});

// journal/bugs/ack-crosses-count-reset.md
test.fails("an ack that crosses forceSync confirms no later edit", async () => {
  const provider = createProvider(
    4,
    createSocket(4, getCluster().nodes[0]!.client_url),
    randomUUID(),
  );
  await expect.poll(() => isSaved(provider)).toBe(true);
  getText(provider).insert(0, "first");
  // The event precedes the handling of the first edit's ack.
  const wasSaved = await new Promise((resolve) => {
    provider.on("message", ({ event }: { event: MessageEvent<ArrayBuffer> }) => {
      if (new Uint8Array(event.data).slice(-2).join() !== "8,1") return;
      provider.off("message");
      getText(provider).insert(0, "unsent");
      provider.forceSync();
      queueMicrotask(() => resolve(isSaved(provider)));
    });
  });
  expect(wasSaved).toBe(false);
});

test("without a second failure domain, neither the count nor synced confirms an edit", async () => {
  const [entry, ...others] = getCluster().nodes as [ClusterNode, ...ClusterNode[]];
  const name = randomUUID();
  const online = createProvider(4, createSocket(4, entry.client_url), name);
  await expect.poll(() => isSaved(online)).toBe(true);
  const document = new Y.Doc();
  document.getText("text").insert(0, "b");
  // The nodes stop when the document has loaded, and before the provider sends its offline edit.
  let resume: (() => void) | undefined;
  const returning = createProvider(4, createSocket(4, entry.client_url), name, { document });
  returning.on("message", () => void (resume ??= pauseNodes(others)));
  let wasSynced = false;
  returning.on("synced", () => (wasSynced = true));
  await expect.poll(() => returning.isAuthenticated).toBe(true);
  getText(online).insert(0, "a");
  await sleep(1000);
  expect([online.hasUnsyncedChanges, returning.hasUnsyncedChanges, wasSynced]).toEqual([
    true,
    true,
    false,
  ]);
  resume!();
  await expect.poll(() => isSaved(online) && isSaved(returning)).toBe(true);
  expect((await getClient(others[0]!).readYDoc(name)).getText("text").length).toBe(2);
});

test("every confirmed edit survives moves and the death of the owner with its gateway", async () => {
  const cluster = getCluster();
  const [name, [first, second, , last]] = [randomUUID(), cluster.nodes];
  const proxy = await FaultProxy.start(first!.client_url);
  onTestFinished(() => proxy.close());
  const providers = VERSIONS.map((version) =>
    createProvider(
      version,
      createSocket(version, version === 3 ? second!.client_url : proxy.url),
      name,
    ),
  );
  await expect.poll(() => providers.every(isSaved)).toBe(true);
  const typedCounts = providers.map(() => 0);
  const confirmedCounts = providers.map(() => 0);
  providers.forEach((provider, index) =>
    provider.on("unsyncedChanges", () => {
      if (!provider.hasUnsyncedChanges) confirmedCounts[index] = typedCounts[index]!;
    }),
  );
  const typing = setInterval(() => {
    providers.forEach((provider, index) => {
      typedCounts[index]!++;
      getText(provider).insert(0, String(index));
    });
  }, 60);
  onTestFinished(() => clearInterval(typing));
  const client = getClient(last!);
  const countStored = async () => {
    const text = (await client.readYDoc(name)).getText("text").toJSON();
    return providers.map((_, index) => text.split(String(index)).length - 1);
  };
  for (const { site } of [last!, second!, first!]) {
    await client.move(name, site);
    await sleep(300);
  }
  await cluster.killNode(first!);
  const confirmedAtKill = [...confirmedCounts];
  expect(confirmedAtKill[0]).toBeGreaterThan(0);
  (await countStored()).forEach((count, index) =>
    expect(count).toBeGreaterThanOrEqual(confirmedAtKill[index]!),
  );

  proxy.targetUrl = last!.client_url;
  await expect.poll(() => providers.every(({ synced }) => synced)).toBe(true);
  clearInterval(typing);
  await expect.poll(() => providers.every(isSaved)).toBe(true);
  expect(await countStored()).toEqual(typedCounts);
  await expect
    .poll(() => new Set(providers.map((provider) => getText(provider).toJSON())).size)
    .toBe(1);
});
