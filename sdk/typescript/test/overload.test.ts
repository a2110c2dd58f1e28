import { expect, test } from "vitest";
import { BivaneError } from "../src/index.ts";
import * as protocol from "../src/protocol.ts";
import { createClient } from "./fixtures.ts";
import { MockNode } from "./mock-node.ts";

const OPENED = { ...protocol.Opened.decode(new Uint8Array()), seq: 7 };
const PLACEMENT = { epoch: 1, owner: "paris", storedAt: [], historyId: 0 };
/** It exceeds the time in which a client leaves a silent node. */
const OBSERVATION_MS = 500;

/** Opens a session on a node that then sends only what the test passes to `send`. */
async function openSession(...notices: Partial<protocol.ServerMessage>[]) {
  const [node, neighbour] = [await MockNode.start("paris"), await MockNode.start("london")];
  node.answerMessage = () => [{ opened: OPENED }, ...notices];
  const sites = [node.describeSite(), neighbour.describeSite()];
  const client = createClient({ sites, returnIntervalMs: 50 });
  await expect.poll(() => client.endpoint?.site).toBe("paris");
  const session = client.open("notes", { skipHistory: true });
  await session.waitSynced();
  const received: protocol.ClientMessage[] = [];
  node.answerMessage = (message) => (received.push(message), []);
  const send = (message: protocol.ServerMessage) => {
    const frame = protocol.ServerFrame.encode({ messages: [message] }).finish();
    for (const socket of node.server.clients) socket.send(frame);
  };
  return { node, client, session, received, send };
}

test("a busy node gets one Append at a time, and one presence state a second", async () => {
  const { session, received, send } = await openSession({
    busy: { durationMs: 60_000, maxRequests: 1 },
  });
  for (const value of [1, 2, 3]) {
    session.submit(Uint8Array.of(value));
    session.setPresence(Uint8Array.of(value));
    await Promise.resolve();
  }
  await expect
    .poll(() => received.flatMap(({ setPresence }) => setPresence?.data[0] ?? []))
    .toEqual([1, 3]);
  const acks = [{ firstSeq: 8, count: 1, placement: PLACEMENT }];
  send({ id: 1, appendResult: { firstClientSeq: 1, acks, error: undefined, route: undefined } });
  await expect
    .poll(() => received.flatMap(({ append }) => append?.edits.length ?? []))
    .toEqual([1, 2]);
});

test("a busy node gets few Opens at a time, and first those of sessions with edits", async () => {
  const { node, client, send } = await openSession({
    busy: { durationMs: 60_000, maxRequests: 1 },
  });
  const pollOpens = () =>
    expect.poll(() => node.opens.slice(1).map(({ documentId }) => documentId));
  const [, , edited] = ["first", "idle", "edited"].map((documentId) => client.open(documentId));
  await pollOpens().toEqual(["first"]);
  edited!.submit(new Uint8Array());
  send({ id: 2, opened: OPENED });
  await pollOpens().toEqual(["first", "edited"]);
  send({ id: 0, busy: { durationMs: 1, maxRequests: 1 } });
  await pollOpens().toEqual(["first", "edited", "idle"]);
});

test("a client leaves a silent node only after its Busy notice has expired", async () => {
  const startedAt = performance.now();
  const { node, client, session } = await openSession({
    busy: { durationMs: 2 * OBSERVATION_MS, maxRequests: 1 },
  });
  for (const socket of node.server.clients) socket.pause();
  node.server.removeAllListeners("connection");
  session.submit(new Uint8Array());
  await expect.poll(() => client.endpoint?.site).toBe("london");
  expect(performance.now() - startedAt).toBeGreaterThan(2 * OBSERVATION_MS);
});

test("a node whose Busy notice has just expired gets longer to answer", async () => {
  const busy = { durationMs: OBSERVATION_MS, maxRequests: 1 };
  const { node, client, session } = await openSession({ busy });
  await new Promise((resolve) => setTimeout(resolve, busy.durationMs));
  const startedAt = performance.now();
  for (const socket of node.server.clients) socket.pause();
  node.server.removeAllListeners("connection");
  session.submit(new Uint8Array());
  await expect.poll(() => client.endpoint?.site).toBe("london");
  expect(performance.now() - startedAt).toBeGreaterThan(1.5 * OBSERVATION_MS);
});

test("a client avoids a site for as long as it asks", async () => {
  const { client, send } = await openSession();
  const startedAt = performance.now();
  const sites: string[] = [];
  client.on("connect", ({ site }) => sites.push(site));
  send({ id: 0, avoidSiteMs: OBSERVATION_MS });
  await expect.poll(() => sites).toEqual(["london", "paris"]);
  expect(performance.now() - startedAt).toBeGreaterThan(OBSERVATION_MS);
});

test("a client returns to a site only once that is not loaded", async () => {
  const { node, client, send } = await openSession();
  let attemptCount = 0;
  node.isLoaded = true;
  node.server.on("connection", () => attemptCount++);
  send({ id: 0, avoidSiteMs: 1 });
  await expect.poll(() => attemptCount).toBeGreaterThan(2);
  expect(client.endpoint?.site).toBe("london");
  node.isLoaded = false;
  await expect.poll(() => client.endpoint?.site).toBe("paris");
});

test("a client that a neighbour has sent away still returns to its own site", async () => {
  const nodes = await Promise.all(
    ["paris", "london", "dublin"].map((name) => MockNode.start(name)),
  );
  const [home, neighbour] = nodes as [MockNode, MockNode];
  home.server.options.verifyClient = () => false;
  neighbour.answerMessage = () => [{ avoidSiteMs: 600_000 }];
  const sites = nodes.map((node) => node.describeSite());
  const client = createClient({ sites, returnIntervalMs: 50 });
  client.open("notes");
  await expect.poll(() => client.endpoint?.site).toBe("dublin");
  home.server.options.verifyClient = undefined;
  await expect.poll(() => client.endpoint?.site).toBe("paris");
});

test("a client leaves a node that refuses the socket of its y-websocket provider", async () => {
  const { node, client } = await openSession();
  node.server.options.verifyClient = () => false;
  const socket = new (client.createYjsWebSocketClass())("ws://ignored/yjs/notes");
  await new Promise((resolve) => (socket.onclose = resolve));
  await expect.poll(() => client.endpoint?.site).toBe("london");
});

test("a y-websocket provider leaves a site that is cut off from its document", async () => {
  const { node, client } = await openSession();
  const socket = new (client.createYjsWebSocketClass())("ws://ignored/yjs/notes");
  await new Promise((resolve) => (socket.onopen = resolve));
  const reopenedAt = new Promise((resolve) => {
    socket.onopen = socket.onclose = () => resolve(client.endpoint?.site);
  });
  const [, providerSocket] = node.server.clients;
  providerSocket!.close(1013, "site_isolated: the site cannot reach the document's replicas");
  expect(await reopenedAt).toBe("london");
});

test("a quiet client of a crowded node delays its reconnect until it has an edit", async () => {
  const { node, client, session, send } = await openSession();
  const reconnectSpreadMs = (node.reconnectSpreadMs = 2 ** 30);
  send({ id: 0, pong: { nonce: 1, keepaliveMs: 0, reconnectSpreadMs } });
  for (const socket of node.server.clients) socket.close();
  await expect.poll(() => client.endpoint).toBeUndefined();
  await new Promise((resolve) => setTimeout(resolve, 2 * OBSERVATION_MS));
  expect(node.server.clients.size).toBe(0);
  session.submit(Uint8Array.of(1));
  await expect.poll(() => client.endpoint?.site).toBe("paris");
});

test("a quiet y-websocket provider of a crowded node stays open, and reconnects at its next update", async () => {
  const { node, client, send } = await openSession();
  const [connection] = node.server.clients;
  const reconnectSpreadMs = (node.reconnectSpreadMs = 2 ** 30);
  send({ id: 0, pong: { nonce: 1, keepaliveMs: 0, reconnectSpreadMs } });
  const socket = new (client.createYjsWebSocketClass())("ws://ignored/yjs/notes");
  await new Promise((resolve) => (socket.onopen = resolve));
  const [, providerSocket] = node.server.clients;
  connection!.terminate();
  providerSocket!.terminate();
  await new Promise((resolve) => setTimeout(resolve, 3 * OBSERVATION_MS));
  expect([node.server.clients.size, socket.readyState]).toEqual([0, socket.OPEN]);
  const reopened = new Promise((resolve) => (socket.onopen = resolve));
  socket.send(Uint8Array.of(0, 2, 0));
  await reopened;
});

test("a client that has lost its node dials no other site while its standby is slow", async () => {
  const [node, neighbour] = [await MockNode.start("paris"), await MockNode.start("london")];
  node.answerMessage = () => [{ opened: OPENED }];
  node.reconnectSpreadMs = 2000;
  node.acceptsStandby = neighbour.acceptsStandby = true;
  const client = createClient({ sites: [node.describeSite(), neighbour.describeSite()] });
  client.open("notes", { skipHistory: true });
  const received: protocol.ClientMessage[] = [];
  neighbour.answerMessage = (message) => (received.push(message), []);
  await expect.poll(() => received.some(({ standby }) => standby)).toBe(true);
  let dialCount = 0;
  neighbour.server.on("connection", () => dialCount++);
  neighbour.pongDelayMs = 2 * OBSERVATION_MS;
  node.server.options.verifyClient = () => false;
  for (const socket of node.server.clients) socket.terminate();
  await expect.poll(() => received.some((message) => message.primarySilenceMs === 0)).toBe(true);
  await new Promise((resolve) => setTimeout(resolve, OBSERVATION_MS));
  expect(dialCount).toBe(0);
  await expect.poll(() => client.endpoint?.site).toBe("london");
});

test("an edit carries the seq that its session knew, and already_applied confirms it", async () => {
  const { client, session, received, send } = await openSession();
  const ack = session.append(new Uint8Array());
  await expect
    .poll(() => received)
    .toMatchObject([{ append: { knownSeq: 7, isFirstUnacknowledged: true } }]);
  const error = new BivaneError("already_applied", "", { nextClientSeq: 2 });
  send({ id: 1, appendResult: { firstClientSeq: 1, acks: [], error, route: undefined } });
  expect(await ack).toMatchObject({ clientSeq: 1, seq: 0 });

  client.open("notes", { clientId: "worker", nextClientSeq: 1 }).submit(new Uint8Array());
  await expect.poll(() => received.at(-1)).toMatchObject({ id: 2, append: { knownSeq: 1 } });
});
