/** Runs seeded sequences of the providers' public API, and checks every claim that an edit is saved. */
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import * as prng from "lib0/prng";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import type WebSocket from "ws";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";
import { createClient, selectSite } from "../../../../../sdk/typescript/test/fixtures.ts";
import { DevCluster } from "../../../../../web/testing/cluster.ts";
import { FaultProxy } from "../../../../../web/testing/proxy.ts";
import {
  createProvider,
  createSocket,
  isSaved,
  QuietWebSocket,
  type Version,
} from "./providers.ts";

const FIRST_SEED = Number(process.env.SEED ?? 1);
const [SEED_COUNT, STEP_COUNT, RTT_MS] = [10, 30, 40];
let cluster: DevCluster;
let token: string;
beforeAll(async () => {
  cluster = await DevCluster.start(["--tokens"]);
  const permissions = ["--permissions", "read,write,admin"];
  token = await cluster.createToken(["--subject", "ana", "--all", ...permissions]);
});
afterAll(() => cluster?.stop());

/** One document and its only editor, whose node proxies it if the seed is even. */
class Sequence {
  readonly name = randomUUID();
  readonly doc = new Y.Doc();
  readonly steps: string[] = [];
  readonly random: prng.PRNG;
  proxy!: FaultProxy;
  private readonly reader = createClient({
    sites: selectSite(cluster),
    subject: "ana",
    getToken: () => token,
  });

  constructor(private readonly seed: number) {
    this.random = prng.create(seed);
  }

  async start(): Promise<this> {
    await this.reader.create(this.name, this.seed % 2 ? {} : { residency: "europe" });
    this.proxy = await FaultProxy.start(cluster.getNode("new-york").client_url, RTT_MS);
    onTestFinished(() => this.proxy.close());
    return this;
  }

  describe = () => `seed ${this.seed}: ${this.steps.join(" ")}`;

  insert = () => this.doc.getText("text").insert(0, "abc");

  /** Resolves with whether another node has every change that the editor has made before this call. */
  isStored = async (): Promise<boolean> => {
    const state = Y.encodeStateAsUpdate(this.doc);
    return Y.snapshotContainsUpdate(Y.snapshot(await this.reader.readYDoc(this.name)), state);
  };

  waitUntil(condition: () => boolean | Promise<boolean>): Promise<void> {
    return expect.poll(condition, { message: this.describe() }).toBe(true);
  }

  async runSteps(providerSteps: Record<string, () => unknown>): Promise<void> {
    const text = this.doc.getText("text");
    const steps = Object.entries({
      insert: this.insert,
      replace: () => (text.delete(0, Math.min(1, text.length)), this.insert()),
      delete: () => text.delete(0, Math.min(1, text.length)),
      sleep: () => sleep(prng.uint32(this.random, 0, 8 * RTT_MS)),
      resetConnection: () => this.proxy.resetConnections(),
      ...providerSteps,
    });
    while (this.steps.length < STEP_COUNT) {
      const [name, runStep] = prng.oneOf(this.random, steps);
      this.steps.push(name);
      await runStep();
      await sleep(prng.uint32(this.random, 0, RTT_MS));
    }
  }

  /** Edits and leaves at once. */
  async checkClose(socket: WebSocket, leave: () => void): Promise<void> {
    const closed = new Promise<number>((resolve) => socket.once("close", resolve));
    this.insert();
    leave();
    if ((await closed) === 1000) await this.waitUntil(this.isStored);
  }
}

async function runSeeds(run: (sequence: Sequence) => Promise<void>): Promise<void> {
  const seeds = Array.from({ length: SEED_COUNT }, (_, index) => FIRST_SEED + index);
  await Promise.all(seeds.map(async (seed) => run(await new Sequence(seed).start())));
}

test.each([2, 3, 4] as Version[])("Hocuspocus %i reports only stored edits as saved", (version) =>
  runSeeds(async (sequence) => {
    const socket = createSocket(version, sequence.proxy.url);
    const [refusals, claims]: [string[], Promise<string | undefined>[]] = [[], []];
    // An ack that is on its way when the provider resets its count is the one case that no server can prevent.
    let [isSettled, mayCrossAck, isConnected] = [false, false, true];
    socket.on("open", () => (isSettled = mayCrossAck = false));
    sequence.doc.on("update", () => void (isSettled &&= !isConnected));
    const prepareReset = () => {
      mayCrossAck ||= !isSettled;
      isSettled = false;
    };
    const checkClaim = () => {
      if (mayCrossAck || !isSaved(provider)) return;
      const description = sequence.describe();
      claims.push(sequence.isStored().then((isStored) => (isStored ? undefined : description)));
    };
    const openProvider = () => {
      const tokenDelayMs = prng.oneOf(sequence.random, [0, 0, 2 * RTT_MS]);
      const opened = createProvider(version, socket, sequence.name, {
        document: sequence.doc,
        token: () => sleep(tokenDelayMs, token),
        onAuthenticationFailed: ({ reason }) => refusals.push(reason),
      });
      opened.on("unsyncedChanges", checkClaim);
      return opened;
    };
    let provider = openProvider();
    const connect = () => {
      if (isConnected) return;
      prepareReset();
      isConnected = true;
      if (version === 2) void provider.connect();
      else provider.attach();
    };
    const settle = async () => {
      connect();
      await sequence.waitUntil(async () => (await sequence.isStored()) && isSaved(provider));
      isSettled = true;
    };
    await sequence.runSteps({
      connect,
      settle,
      disconnect: () => {
        isConnected = false;
        if (version === 2) provider.disconnect();
        else provider.detach();
      },
      forceSync: () => {
        prepareReset();
        provider.forceSync();
      },
      recreate: () => {
        prepareReset();
        provider.destroy();
        [provider, isConnected] = [openProvider(), true];
      },
    });
    await settle();
    expect((await Promise.all(claims)).filter(Boolean)).toEqual([]);
    expect(refusals, sequence.describe()).toEqual([]);
    await sequence.waitUntil(() => isSaved(provider));
    await sequence.checkClose(socket.webSocket as unknown as WebSocket, () => socket.destroy());
  }),
);

test("y-websocket loses no edit of a confirmed close", () =>
  runSeeds(async (sequence) => {
    const openProvider = () =>
      new WebsocketProvider(`${sequence.proxy.url}/yjs`, sequence.name, sequence.doc, {
        WebSocketPolyfill: QuietWebSocket as never,
        params: { token },
        disableBc: true,
      });
    let provider = openProvider();
    onTestFinished(() => [provider, sequence.doc].forEach((each) => each.destroy()));
    const leave = async () => {
      provider.connect();
      await sequence.waitUntil(() => provider.synced);
      await sequence.checkClose(provider.ws as unknown as WebSocket, () => provider.disconnect());
    };
    await sequence.runSteps({
      leave,
      connect: () => provider.connect(),
      disconnect: () => provider.disconnect(),
      recreate: () => {
        provider.destroy();
        provider = openProvider();
      },
    });
    await leave();
  }));
