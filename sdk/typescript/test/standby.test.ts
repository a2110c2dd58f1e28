import { readFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import type { WebSocket } from "ws";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";
import { repositoryDirectory } from "../../../web/testing/cluster.ts";
import { sleep } from "../src/async.ts";
import type { Client } from "../src/index.ts";
import { chooseSite, computeTakeoverDelayMs, type Situation } from "../src/standby-rules.ts";
import { StandbyKeeper, type StandbyOptions } from "../src/standby.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { MockNode } from "./mock-node.ts";

interface Vectors {
  siteChoices: {
    name: string;
    domains: string[];
    unusableIndexes?: number[];
    currentIndex?: number;
    failureCount?: number;
    expected: number;
  }[];
  takeovers: (Pick<Situation, "primary"> & { name: string; expectedDelayMs?: number })[];
}

const path = join(repositoryDirectory, "client/internal/standby/testdata/rules.json");
const { siteChoices, takeovers } = JSON.parse(readFileSync(path, "utf8")) as Vectors;
const getCluster = useCluster();

test.each(siteChoices)("chooses the standby site as Go does: $name", (vector) => {
  const { domains, unusableIndexes = [], currentIndex = 0, failureCount = 0 } = vector;
  const sites = domains.map((failureDomain, index) => ({
    failureDomain,
    isUsable: !unusableIndexes.includes(index),
  }));
  expect(chooseSite(sites, currentIndex, failureCount)).toBe(vector.expected);
});

test.each(takeovers)("decides a takeover as Go does: $name", (vector) => {
  const defaults = {
    hasFailureWarning: false,
    isIdle: false,
    pingAgeMs: 0,
    rttMs: 0,
    queueingDelayMs: 0,
  };
  expect(computeTakeoverDelayMs({ ...defaults, ...vector })).toBe(vector.expectedDelayMs);
});

async function countStandbys(site: string): Promise<number> {
  const metrics = await (await fetch(`${getCluster().getNode(site).admin_url}/metrics`)).text();
  return Number(/^bivane_gateway_standby_connections\S* (\d+)/m.exec(metrics)![1]);
}

async function connectClient(...siteNames: string[]): Promise<Client> {
  const client = createClient({
    sites: siteNames.flatMap((name) => selectSite(getCluster(), name)),
  });
  await client.waitConnected();
  return client;
}

function openProvider(client: Client, documentId: string): WebsocketProvider {
  const options = { WebSocketPolyfill: client.createYjsWebSocketClass(), disableBc: true };
  const provider = new WebsocketProvider("ws://ignored/yjs", documentId, new Y.Doc(), options);
  onTestFinished(() => provider.destroy());
  return provider;
}

test("y-websocket follows its client to the standby site, and loses no update of the gap", async () => {
  const client = await connectClient("paris", "london");
  const author = openProvider(client, "paused");
  const reader = openProvider(await connectClient("frankfurt"), "paused");
  const readText = () => reader.doc.getText().toJSON();
  author.doc.getText().insert(0, "before");
  await expect.poll(readText).toBe("before");
  await expect.poll(() => countStandbys("london")).toBe(1);

  let closeCount = 0;
  author.on("connection-close", () => closeCount++);
  const { pid } = getCluster().getNode("paris");
  process.kill(pid, "SIGSTOP");
  onTestFinished(() => void process.kill(pid, "SIGCONT"));
  author.doc.getText().insert(6, " during");
  await expect.poll(readText).toBe("before during");
  expect([client.endpoint?.site, closeCount]).toEqual(["london", 0]);
  expect(await countStandbys("london")).toBe(0);
});

test("y-websocket gets the close code of a refusal", async () => {
  const client = await connectClient("london");
  await client.create("deleted");
  await client.delete("deleted");
  const provider = openProvider(client, "deleted");
  const { code } = await new Promise<{ code: number }>((resolve) => provider.on("closed", resolve));
  expect(code).toBe(4410);
});

test("y-websocket shows that it is disconnected while its client has no node", async () => {
  const client = await connectClient("london");
  const provider = openProvider(client, "offline");
  await expect.poll(() => provider.synced).toBe(true);
  client.setSites([]);
  await expect.poll(() => provider.wsconnected).toBe(false);
  client.setSites(selectSite(getCluster(), "frankfurt"));
  await expect.poll(() => provider.synced).toBe(true);
});

test("a URL without /yjs is refused", async () => {
  const YjsWebSocket = (await connectClient("london")).createYjsWebSocketClass();
  expect(() => new YjsWebSocket("ws://yjs/notes")).toThrow('must end with "/yjs"');
});

test("only the connection that replaces a failed one delays its standby", async () => {
  const nodes = await Promise.all(["near", "far"].map((name) => MockNode.start(name)));
  const stops = vi.spyOn(StandbyKeeper.prototype, "stop");
  onTestFinished(() => stops.mockRestore());
  const client = createClient({
    sites: nodes.map((node) => node.describeSite()),
    returnIntervalMs: 100,
  });
  await expect.poll(() => client.endpoint?.site).toBe("near");
  const sites: string[] = [];
  client.on("connect", ({ site }) => sites.push(site));
  const refuse = (socket: WebSocket) => socket.terminate();
  nodes[0]!.server.prependListener("connection", refuse).clients.forEach(refuse);
  await expect.poll(() => sites).toContain("far");
  nodes[0]!.server.off("connection", refuse);
  await expect.poll(() => sites.at(-1)).toBe("near");
  client.close();
  const listOptions = () =>
    [...new Set(stops.mock.contexts)].map(
      (keeper) => Reflect.get(keeper as object, "options") as StandbyOptions,
    );
  await expect
    .poll(() => listOptions().slice(-2))
    .toMatchObject([{ isAfterFailure: true }, { isAfterFailure: false }]);
});

test("a socket that has waited for a node lets its provider retry after a refused token", async () => {
  const node = await MockNode.start("paris");
  node.server.on("connection", (socket, { url }) => url!.startsWith("/yjs/") && socket.close(4401));
  const client = createClient({ sites: [] });
  const getCloseCode = () => {
    const socket = new (client.createYjsWebSocketClass())("ws://ignored/yjs/notes?token=old");
    return new Promise((resolve) => (socket.onclose = ({ code }) => resolve(code)));
  };
  const firstCode = getCloseCode();
  await sleep(1100);
  client.setSites([node.describeSite()]);
  expect([await firstCode, await getCloseCode()]).toEqual([1006, 4401]);
});
