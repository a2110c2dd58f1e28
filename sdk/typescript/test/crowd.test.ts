import { expect, onTestFinished, test, vi } from "vitest";
import { sleep } from "../src/async.ts";
import * as backoff from "../src/backoff.ts";
import { Connection } from "../src/connection.ts";
import * as protocol from "../src/protocol.ts";
import { createClient } from "./fixtures.ts";
import { MockNode } from "./mock-node.ts";

const OPENED = protocol.Opened.decode(new Uint8Array());
/** It exceeds the time in which a client takes its standby, hedges a dial or tries to return. */
const OBSERVATION_MS = 700;
const UNREACHED_SPREAD_MS = 2 ** 30;

/** Opens a quiet session at Paris, which is crowded. */
async function openCrowdedSession(hasStandby: boolean) {
  const [paris, london, madrid] = [
    await MockNode.start("paris"),
    await MockNode.start("london"),
    await MockNode.start("madrid"),
  ];
  paris.answerMessage = ({ open }) => (open ? [{ opened: OPENED }] : []);
  paris.reconnectSpreadMs = UNREACHED_SPREAD_MS;
  if (hasStandby) paris.acceptsStandby = london.acceptsStandby = true;
  const sites = [paris, london, madrid].map((node) => node.describeSite());
  const client = createClient({ sites, returnIntervalMs: 50 });
  await expect.poll(() => client.endpoint?.site).toBe("paris");
  const session = client.open("notes", { skipHistory: true });
  await session.waitSynced();
  return { paris, london, madrid, client, session };
}

function crashNode({ server }: MockNode): void {
  server.options.verifyClient = () => false;
  for (const socket of server.clients) socket.terminate();
}

function skipReconnectDelay(): void {
  const spy = vi.spyOn(Connection.prototype, "getYieldMs").mockReturnValue(0);
  onTestFinished(() => spy.mockRestore());
}

test.each(["crash", "pause"])(
  "after a %s of a crowded node, a quiet client takes its standby at its next edit",
  async (fault) => {
    const { paris, london, client, session } = await openCrowdedSession(true);
    const received: protocol.ClientMessage[] = [];
    london.answerMessage = (message) => (received.push(message), []);
    await expect.poll(() => received.length).toBe(1);
    let dialCount = 0;
    london.server.on("connection", () => dialCount++);
    if (fault === "crash") crashNode(paris);
    else for (const socket of paris.server.clients) socket.removeAllListeners("message");
    const messages = [{ id: 0, standbyWarning: protocol.StandbyWarning.STANDBY_WARNING_FAILED }];
    for (const socket of london.server.clients)
      socket.send(protocol.ServerFrame.encode({ messages }).finish());
    await expect.poll(() => client.endpoint).toBeUndefined();
    await sleep(OBSERVATION_MS);
    expect(london.opens).toEqual([]);
    session.submit(Uint8Array.of(1));
    await expect.poll(() => london.opens).toMatchObject([{ hasEdits: true }]);
    expect(dialCount).toBe(0);
  },
);

test.each([
  [0, 0],
  [1000, 800],
  [60_000, 8000],
])("%d ms after an edit, a client yields for up to %d of 8,000 ms", (ageMs, expectedMs) => {
  const now = vi.spyOn(performance, "now").mockReturnValue(ageMs);
  const yieldMs = Connection.prototype.getYieldMs.call({ editedAt: 0, reconnectSpreadMs: 8000 });
  now.mockRestore();
  expect(yieldMs).toBe(expectedMs);
});

test("a client of a crowded node hedges a slow dial only once it has an edit", async () => {
  const { paris, london, madrid, client, session } = await openCrowdedSession(false);
  skipReconnectDelay();
  london.pongDelayMs = 10_000;
  crashNode(paris);
  await expect.poll(() => london.server.clients.size).toBe(1);
  await sleep(OBSERVATION_MS);
  expect(madrid.server.clients.size).toBe(0);
  session.submit(Uint8Array.of(1));
  await expect.poll(() => client.endpoint?.site).toBe("madrid");
});

test("a client rarely asks full sites for a standby", async () => {
  const addJitter = vi.spyOn(backoff, "addJitter").mockImplementation((ms) => ms / 100);
  onTestFinished(() => addJitter.mockRestore());
  const nodes = await Promise.all(
    ["paris", "london", "madrid"].map((name) => MockNode.start(name)),
  );
  nodes[0]!.acceptsStandby = true;
  createClient({ sites: nodes.map((node) => node.describeSite()) }).open("notes");
  const listDelays = () => addJitter.mock.calls.map(([ms]) => ms);
  await expect.poll(listDelays).toContain(300_000);
  expect(listDelays()).not.toContain(32_000);
});

test("a displaced crowd first returns only to its nearest site", async () => {
  const { paris, london, client } = await openCrowdedSession(false);
  skipReconnectDelay();
  [london, paris].forEach(crashNode);
  await expect.poll(() => client.endpoint?.site).toBe("madrid");
  london.server.options.verifyClient = undefined;
  await sleep(OBSERVATION_MS);
  expect(client.endpoint?.site).toBe("madrid");
  paris.server.options.verifyClient = undefined;
  await expect.poll(() => client.endpoint?.site).toBe("paris");
});
