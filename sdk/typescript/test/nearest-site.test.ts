/** A search on a simulated clock and network, where no stall of the process affects a measurement. */
import { expect, onTestFinished, test, vi } from "vitest";
import * as protocol from "../src/protocol.ts";
import { createClient } from "./fixtures.ts";

/** The RTT from the client to each site, and the neighbours that its node lists. */
const SITES: Record<string, { rttMs: number; neighbours: string[] }> = {
  seed: { rttMs: 300, neighbours: ["opposite", "middle"] },
  middle: { rttMs: 150, neighbours: ["seed", "nearest"] },
  opposite: { rttMs: 450, neighbours: [] },
  nearest: { rttMs: 0, neighbours: ["middle"] },
};
const NEIGHBOUR_RTT_MS = 150;
const openSockets = new Set<SimulatedSocket>();

vi.mock("../src/platform/node.ts", async (importOriginal) => ({
  ...(await importOriginal<object>()),
  createWebSocket: (url: string) => new SimulatedSocket(new URL(url).hostname),
}));

function describeSite(name: string, rttMs: number): protocol.Site {
  return { name, failureDomain: name, urls: [`http://${name}`], rttMs };
}

/** A connection to the node of `site`, which answers pings. */
class SimulatedSocket {
  onmessage?: (event: { data: Uint8Array }) => void;

  constructor(readonly site: string) {
    openSockets.add(this);
    const { rttMs, neighbours } = SITES[site]!;
    const sites = neighbours.map((name) => describeSite(name, NEIGHBOUR_RTT_MS));
    const limits = protocol.Limits.decode(new Uint8Array());
    const hello = { site, node: site, sites: [describeSite(site, 0), ...sites], limits };
    this.deliverMessage({ id: 0, hello }, 2 * rttMs);
  }

  send(frame: Uint8Array): void {
    for (const { ping } of protocol.ClientFrame.decode(frame).messages) {
      if (!ping) continue;
      this.deliverMessage({ id: 0, pong: { ...ping, keepaliveMs: 0 } }, SITES[this.site]!.rttMs);
    }
  }

  close(): void {
    openSockets.delete(this);
  }

  private deliverMessage(message: protocol.ServerMessage, delayMs: number): void {
    const data = protocol.ServerFrame.encode({ messages: [message] }).finish();
    setTimeout(() => openSockets.has(this) && this.onmessage?.({ data }), delayMs);
  }
}

test("goes from a distant seed to the nearest site in one change, and closes its probes", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const sites: string[] = [];
  createClient({ urls: ["http://seed"] }).on("connect", ({ site }) => sites.push(site));
  await vi.advanceTimersByTimeAsync(60_000);
  expect(sites).toEqual(["seed", "nearest"]);
  expect(Array.from(openSockets, ({ site }) => site)).toEqual(["nearest"]);
});

test.each([350, 460, 550, 1000])(
  "a change of the network %d ms after the start is not lost during the search",
  async (changedAtMs) => {
    vi.useFakeTimers();
    onTestFinished(() => {
      vi.useRealTimers();
      [SITES.middle!.rttMs, SITES.nearest!.rttMs] = [150, 0];
    });
    const client = createClient({ urls: ["http://middle"] });
    await vi.advanceTimersByTimeAsync(changedAtMs);
    [SITES.middle!.rttMs, SITES.nearest!.rttMs] = [0, 150];
    client.handleNetworkChange();
    await vi.advanceTimersByTimeAsync(3000);
    expect(client.endpoint?.site).toBe("middle");
  },
);

test("a return visit starts at the stored site, and leaves it for one that is 20 ms nearer", async () => {
  const stored = new Map<string, string>();
  const localStorage = { getItem: stored.get.bind(stored), setItem: stored.set.bind(stored) };
  vi.stubGlobal("window", { localStorage });
  vi.useFakeTimers();
  onTestFinished(() => {
    vi.useRealTimers();
    vi.unstubAllGlobals();
    [SITES.middle!.rttMs, SITES.nearest!.rttMs] = [150, 0];
  });
  const listSitesOfVisit = async () => {
    const sites: string[] = [];
    const client = createClient({ urls: ["http://seed"] });
    client.on("connect", ({ site }) => sites.push(site));
    await vi.advanceTimersByTimeAsync(3000);
    void client.close();
    return sites;
  };
  expect(await listSitesOfVisit()).toEqual(["seed", "nearest"]);
  [SITES.middle!.rttMs, SITES.nearest!.rttMs] = [65, 85];
  expect(await listSitesOfVisit()).toEqual(["nearest", "middle"]);
});
