/** A y-websocket client sees each change whole, whatever its link and its earlier content. */
import * as prng from "lib0/prng";
import { beforeEach, describe, expect, test, vi } from "vitest";
import WebSocket from "ws";
import * as Y from "yjs";
import type { Editor } from "../editor.ts";
import {
  ALL_PROVIDERS,
  createEditor,
  expectStored,
  getUrl,
  OLD_PROVIDERS,
  openEditor,
  sendRequest,
  startProxy,
  useCluster,
} from "./fixtures.ts";

// The timer of resyncInterval reads the global class, which Node 20 lacks.
vi.stubGlobal("WebSocket", WebSocket);
useCluster();

function describeState(doc: Y.Doc): string {
  return Buffer.from(Y.encodeSnapshot(Y.snapshot(doc))).toString("hex");
}

/** Returns the changes of `authorCount` authors, and every state that the document has had. */
function generateHistory(
  random: prng.PRNG,
  { authorCount = 4, hasDeletions = true, isAppendOnly = false } = {},
): { changes: Uint8Array[]; states: string[] } {
  const doc = new Y.Doc();
  const history = { changes: [] as Uint8Array[], states: [describeState(doc)] };
  doc.on("update", (update: Uint8Array) => {
    history.changes.push(update);
    history.states.push(describeState(doc));
  });
  const clientIds = Array.from({ length: authorCount }, () => prng.uint32(random, 1, 2 ** 32 - 1));
  const text = doc.getText();
  for (let index = 0; index < 12; index++) {
    doc.clientID = prng.oneOf(random, clientIds);
    const length = prng.oneOf(random, [10, 200_000, 1_500_000]);
    doc.transact(() => {
      if (isAppendOnly) return text.insert(text.length, "x".repeat(length));
      const deletedLength = hasDeletions ? Math.min(text.length >> 1, 5) : 0;
      text.delete(prng.int32(random, 0, text.length >> 1), deletedLength);
      text.insert(prng.int32(random, 0, text.length), "x".repeat(length));
      const key = hasDeletions ? "image" : `image-${index}`;
      if (prng.bool(random)) doc.getMap("files").set(key, new Uint8Array(length));
    });
  }
  return history;
}

test.each([1, 2, 3, 4, 5, 6])(
  "each message leaves a state that the document had, with seed %i",
  async (seed) => {
    const random = prng.create(seed);
    const { changes, states } = generateHistory(random);
    const documentId = `atomic-${seed}`;
    const observed: number[] = [];
    const observeMessages = ({ doc, provider }: Editor) => {
      const recordState = () => observed.push(states.indexOf(describeState(doc)));
      provider.ws!.addEventListener("message", recordState);
    };
    const live = await openEditor(getUrl(1), documentId);
    observeMessages(live);
    for (const change of changes) {
      expect(await sendRequest("PATCH", `/yjs/${documentId}`, change)).toBe(200);
    }
    for (const cacheTime of ["before connecting", "after sync step 1", "after one message"]) {
      const cache = Y.mergeUpdates(changes.slice(0, prng.int32(random, 1, changes.length)));
      const reader = createEditor(getUrl(2), documentId);
      const loadCache = () => Y.applyUpdate(reader.doc, cache);
      const socket = reader.provider.ws!;
      if (cacheTime === "before connecting") loadCache();
      else
        socket.addEventListener(cacheTime === "after sync step 1" ? "open" : "message", loadCache);
      observeMessages(reader);
      await reader.waitForSync();
      expect(states.indexOf(describeState(reader.doc)), cacheTime).toBe(changes.length);
    }
    await expect.poll(() => states.indexOf(describeState(live.doc))).toBe(changes.length);
    expect(observed).not.toContain(-1);
  },
);

test(
  "another provider that adds content during a repeated download shows no half of a change",
  { timeout: 300_000 },
  async () => {
    const shapes = [1, 4].flatMap((authorCount) =>
      [false, true].map((hasDeletions) => ({ authorCount, hasDeletions, isAppendOnly: false })),
    );
    const appendOnlyShape = { authorCount: 1, hasDeletions: false, isAppendOnly: true };
    const storeHistory = async (seed: number) => {
      const random = prng.create(seed);
      const shape = seed > 12 ? appendOnlyShape : shapes[seed % shapes.length]!;
      const history = generateHistory(random, shape);
      const documentId = `repeated-${seed}`;
      const update = Y.mergeUpdates(history.changes);
      expect(await sendRequest("PATCH", `/yjs/${documentId}?gc=true`, update)).toBe(200);
      return { ...history, seed, random, shape, documentId };
    };
    const histories: Awaited<ReturnType<typeof storeHistory>>[] = [];
    for (let seed = 1; seed <= 15; seed++) histories.push(await storeHistory(seed));

    await Promise.all(
      histories.map(async ({ changes, states, seed, random, shape, documentId }) => {
        const proxy = await startProxy();
        proxy.bytesPerSecond = 1000;
        const { doc, provider, closeEvents } = createEditor(proxy.url, documentId);
        provider.on("connection-close", () => (proxy.bytesPerSecond = Infinity));
        const observed: number[] = [];
        let knownCount = 0;
        const handleMessage = ({ data }: MessageEvent<ArrayBuffer>) => {
          if (data.byteLength < 1000) return;
          observed.push(states.indexOf(describeState(doc)));
          knownCount = prng.int32(random, knownCount, changes.length - 1);
          Y.applyUpdate(doc, Y.mergeUpdates(changes.slice(0, knownCount)));
          observed.push(states.indexOf(describeState(doc)));
        };
        provider.on("status", ({ status }) => {
          if (status === "connected") provider.ws!.addEventListener("message", handleMessage);
        });
        await expect.poll(() => provider.synced, { timeout: 240_000 }).toBe(true);
        expect(closeEvents.length, `seed ${seed}`).toBeGreaterThan(0);
        expect(observed, `seed ${seed}`).not.toContain(-1);
        expect(states.indexOf(describeState(doc)), `seed ${seed}`).toBe(changes.length);
        // Yjs 14 integrates a struct after a gap, so only a chain of origins has a safe division.
        expect(observed.length > 2, `seed ${seed}`).toBe(shape.isAppendOnly);
      }),
    );
  },
);

async function storeLargeText(documentId: string): Promise<string> {
  const author = await openEditor(getUrl(), documentId);
  for (let index = 0; index < 1000; index++) author.text.insert(0, `${index}😀`.repeat(200));
  author.text.delete(0, 1000);
  await expectStored(author, documentId);
  return author.text.toJSON();
}

async function expectOneChange(reader: Editor, text: string): Promise<void> {
  let changeCount = 0;
  reader.text.observe(() => changeCount++);
  await expect.poll(() => reader.provider.synced, { timeout: 240_000 }).toBe(true);
  expect(reader.text.toJSON() === text).toBe(true);
  expect(changeCount).toBe(1);
  expect(reader.receivedBytes).toBeLessThan(1.1 * Buffer.byteLength(text));
}

describe("a slow download changes the document once, on its first connection", () => {
  const bytesPerSecond = 125_000;
  let readers: Editor[];
  beforeEach(async () => {
    const text = await storeLargeText("slow");
    const proxy = Object.assign(await startProxy(), { bytesPerSecond });
    readers = ALL_PROVIDERS.map((Provider) =>
      createEditor(proxy.url, "slow", { Provider, resyncInterval: 1000 }),
    );
    await Promise.all(readers.map((reader) => expectOneChange(reader, text)));
    expect(proxy.connectionTimes).toHaveLength(4);
  });
  test.fails("its messages suit the link", () => {
    for (const reader of readers)
      expect(reader.largestMessageBytes).toBeLessThan(6 * bytesPerSecond);
  });
});

test(
  "a download that exceeds the client's timeout arrives in parts, and changes the document once",
  { timeout: 300_000 },
  async () => {
    const bytesPerSecond = 36_000;
    const text = await storeLargeText("slower");
    const startSlowProxy = async () => Object.assign(await startProxy(), { bytesPerSecond });
    const oldProxies = await Promise.all(OLD_PROVIDERS.map(startSlowProxy));
    const newProxy = await startSlowProxy();
    const options = { params: { single_provider: "true" }, resyncInterval: 1000 };
    const newest = createEditor(newProxy.url, "slower", options);
    const old = OLD_PROVIDERS.map((Provider, index) =>
      createEditor(oldProxies[index].url, "slower", { ...options, Provider }),
    );
    // In Node, an old release would still receive the message from the socket that it has closed.
    // Its timeout may precede that of newest by one check, and its second connection must stay.
    for (const [index, proxy] of oldProxies.entries()) {
      const resetFirstConnection = () => {
        if (proxy.connectionTimes.length === 1) proxy.resetConnections();
      };
      old[index].provider.once("connection-close", resetFirstConnection);
      newest.provider.once("connection-close", resetFirstConnection);
    }
    const readers = [...old, newest];
    await Promise.all(readers.map((reader) => expectOneChange(reader, text)));
    for (const reader of readers) {
      expect(reader.largestMessageBytes).toBeLessThan(6 * bytesPerSecond);
      expect(reader.closeEvents).toHaveLength(1);
    }
    for (const proxy of [...oldProxies, newProxy]) expect(proxy.connectionTimes).toHaveLength(2);
  },
);
