/** Checks the clients of a node that lacks their documents' label, and therefore proxies them. */
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import WebSocket from "ws";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";
import { YjsProvider } from "../../../../../sdk/typescript/src/yjs/index.ts";
import { createClient, selectSite } from "../../../../../sdk/typescript/test/fixtures.ts";
import { DevCluster } from "../../../../../web/testing/cluster.ts";
import { FaultProxy } from "../../../../../web/testing/proxy.ts";
import { createProvider, createSocket, getText, isSaved, type Version } from "./providers.ts";

const VERSIONS: Version[] = [2, 3, 4];
const ENTRY_SITE = "new-york";
let cluster: DevCluster;
let adminToken: string;
beforeAll(async () => {
  cluster = await DevCluster.start(["--tokens"]);
  const permissions = ["--permissions", "read,write,admin"];
  adminToken = await cluster.createToken(["--subject", "backend", "--all", ...permissions]);
});
afterAll(() => cluster?.stop());

const getEntry = () => cluster.getNode(ENTRY_SITE);
const getClient = (site = "paris") =>
  createClient({
    sites: selectSite(cluster, site),
    subject: "backend",
    getToken: () => adminToken,
  });

async function readText(documentId: string): Promise<string> {
  return (await getClient().readYDoc(documentId)).getText("text").toJSON();
}

async function readEntryMetric(name: string): Promise<number> {
  const headers = { Authorization: `Bearer ${adminToken}` };
  const metrics = await (await fetch(`${getEntry().admin_url}/metrics`, { headers })).text();
  return Number(new RegExp(`^${name} (.*)`, "m").exec(metrics)![1]);
}

async function createDocument(residency?: string, prefix = ""): Promise<string> {
  const name = prefix + randomUUID();
  await getClient().create(name, residency ? { residency } : {});
  return name;
}

test.each(VERSIONS)(
  "version %i: one socket carries documents of three regions",
  async (version) => {
    const names = await Promise.all(
      [undefined, "europe", "europe", "asia"].map((label) => createDocument(label)),
    );
    const socket = createSocket(version, getEntry().client_url);
    const reasons: string[] = [];
    const providers = names.map((name) =>
      createProvider(version, socket, name, {
        token: adminToken,
        onAuthenticationFailed: ({ reason }) => reasons.push(reason),
      }),
    );
    await expect.poll(() => providers.every(isSaved)).toBe(true);
    await expect.poll(() => readEntryMetric("bivane_yjs_documents")).toBe(1);
    await expect.poll(() => readEntryMetric("bivane_yjs_proxied_connections")).toBe(2);

    const [deleted] = providers.splice(1, 1);
    await getClient().delete(deleted!.configuration.name);
    await expect.poll(() => reasons.join()).toMatch(/^deleted: [^,]*$/);
    for (const provider of providers) getText(provider).insert(0, provider.configuration.name);
    await expect.poll(() => providers.every(isSaved)).toBe(true);
    for (const { configuration } of providers) {
      expect(await readText(configuration.name)).toBe(configuration.name);
    }
    expect(socket.identifier).toBe(1);
  },
);

test("the parameter residency labels a new document, and refuses one without a label", async () => {
  const [name, plain] = [randomUUID(), await createDocument()];
  const socket = createSocket(4, getEntry().client_url, undefined, "?residency=europe");
  const reasons: string[] = [];
  const [provider] = [name, plain].map((each) =>
    createProvider(4, socket, each, {
      token: adminToken,
      onAuthenticationFailed: ({ reason }) => reasons.push(reason),
    }),
  );
  await expect.poll(() => isSaved(provider!)).toBe(true);
  expect((await getClient().locate(name)).residency).toBe("europe");
  await expect.poll(() => reasons).toEqual([expect.stringMatching(/^residency_conflict: /)]);
});

test("viewers are proxied too, with awareness, stateless messages and revocations", async () => {
  const prefix = `${randomUUID()}/é `;
  const name = await createDocument("europe", prefix);
  const token = await cluster.createToken([
    "--subject",
    "ana",
    "--prefix",
    prefix,
    "--permissions",
    "read",
  ]);
  const writer = new YjsProvider(getClient(), name, new Y.Doc());
  const [payloads, reasons, closeCodes]: [string[], string[], number[]] = [[], [], []];
  const viewer = createProvider(4, createSocket(4, getEntry().client_url), name, {
    token,
    onStateless: ({ payload }) => payloads.push(payload),
    onAuthenticationFailed: ({ reason }) => reasons.push(reason),
  });
  const url = `${getEntry().client_url}/yjs`;
  const plain = new WebsocketProvider(url, encodeURIComponent(name), new Y.Doc(), {
    WebSocketPolyfill: WebSocket as never,
    params: { token },
  });
  plain.on("connection-close", (event) => closeCodes.push(event?.code ?? 0));
  onTestFinished(() => [writer, plain, plain.doc].forEach((each) => each.destroy()));
  const content = "x".repeat(3 << 20);
  writer.doc.getText("text").insert(0, content);
  await expect.poll(() => getText(viewer).length).toBe(content.length);
  await expect.poll(() => plain.doc.getText("text").length).toBe(content.length);
  await expect.poll(() => readEntryMetric("bivane_yjs_documents")).toBe(0);

  plain.awareness.setLocalStateField("user", "ana");
  writer.broadcast("saved");
  await expect
    .poll(() => viewer.awareness!.getStates().get(plain.doc.clientID))
    .toEqual({ user: "ana" });
  await expect.poll(() => payloads).toEqual(["saved"]);
  await getClient().revoke("ana", prefix);
  await expect.poll(() => reasons).toEqual([expect.stringMatching(/^token_revoked: /)]);
  await expect.poll(() => closeCodes).toContain(4401);
});

test.each(VERSIONS)(
  "version %i: edits that a local document's first message releases do not lower the count",
  async (version) => {
    const [local, name] = [await createDocument(), await createDocument("europe")];
    const proxy = await FaultProxy.start(getEntry().client_url);
    onTestFinished(() => proxy.close());
    const socket = createSocket(version, proxy.url);
    const providers = [local, name].map((each) =>
      createProvider(version, socket, each, { token: adminToken }),
    );
    const provider = providers[1]!;
    await expect.poll(() => providers.every(isSaved)).toBe(true);
    // The observer is in Europe, so it has each stored edit before the provider has its ack.
    const observer = new YjsProvider(getClient(), name, new Y.Doc(), { readOnly: true });
    onTestFinished(observer.destroy);
    await observer.waitSynced();

    proxy.resetConnections("refuse");
    await expect.poll(() => provider.synced).toBe(false);
    for (const letter of "offline") getText(provider).insert(0, letter);
    const missingAtZero: number[] = [];
    provider.on("unsyncedChanges", () => {
      if (provider.hasUnsyncedChanges) return;
      missingAtZero.push(getText(provider).length - observer.doc.getText("text").length);
    });
    proxy.mode = "forward";
    await expect.poll(() => socket.status).toBe("connected");
    for (let index = 0; index < 40; index++) {
      getText(provider).insert(0, "live");
      await sleep(20);
    }
    await expect.poll(() => isSaved(provider)).toBe(true);
    expect(new Set(missingAtZero)).toEqual(new Set([0]));
    expect(provider.unsyncedChanges).toBe(0);
  },
);
