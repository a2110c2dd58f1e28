/** The unmodified y-websocket client against a real cluster. */
import * as prng from "lib0/prng";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { DevCluster, type ClusterNode } from "../../../web/testing/cluster.ts";
import { Editor } from "../editor.ts";
import { replayTrace, selectEditorNodes } from "../replay.ts";
import type { Patch, Trace } from "../trace.ts";

let cluster: DevCluster;
let nodes: ClusterNode[];

beforeAll(async () => {
  cluster = await DevCluster.start(["--sites", "6"]);
  nodes = selectEditorNodes(cluster);
});

afterAll(() => cluster.stop());

async function openEditor(nodeIndex: number, documentId: string): Promise<Editor> {
  const editor = new Editor(nodes[nodeIndex]!.client_url, documentId);
  onTestFinished(() => editor.destroy());
  await editor.waitForSync();
  return editor;
}

function generateTrace(transactionCount: number): Trace {
  const random = prng.create(1);
  const characters: string[] = [];
  let position = 0;
  const txns = Array.from({ length: transactionCount }, () => {
    if (prng.int32(random, 0, 19) === 0) position = prng.int32(random, 0, characters.length);
    const isDeletion = position > 0 && prng.int32(random, 0, 4) === 0;
    const character = prng.oneOf(random, [..."abc é語😀\n"]);
    const patch: Patch = isDeletion ? [--position, 1, ""] : [position++, 0, character];
    characters.splice(patch[0], patch[1], ...patch[2]);
    return { patches: [patch] };
  });
  return { txns, endContent: characters.join("") };
}

test("offline edits and remote edits merge after a reconnect", async () => {
  const [traveller, other] = [await openEditor(0, "team/ü"), await openEditor(1, "team/ü")];
  traveller.text.insert(0, "shared text");
  await expect.poll(() => other.text.toJSON()).toBe("shared text");
  traveller.provider.disconnect();
  traveller.text.delete(0, 6);
  traveller.text.insert(0, "offline");
  other.text.insert(11, " remote");
  traveller.provider.connect();
  for (const editor of [traveller, other]) {
    await expect.poll(() => editor.text.toJSON()).toBe("offline text remote");
  }
});

test("awareness follows joins, reconnects and departures", async () => {
  const announcer = await openEditor(0, "awareness");
  announcer.provider.awareness.setLocalState({ cursor: 1 });
  const observer = await openEditor(2, "awareness");
  // The client itself renews its state after 15 s, which must not be what makes this pass.
  const expectState = () =>
    expect.poll(() => observer.provider.awareness.getStates().get(announcer.doc.clientID), {
      timeout: 7000,
    });
  await expectState().toEqual({ cursor: 1 });
  announcer.provider.disconnect();
  await expectState().toBeUndefined();
  announcer.provider.connect();
  await expectState().toEqual({ cursor: 1 });
});

test("a paste that no document can hold ends the connection without a reconnect", async () => {
  const editor = await openEditor(0, "paste");
  const closed = new Promise((resolve) => editor.provider.on("closed", resolve));
  editor.text.insert(0, "x".repeat(193 << 20));
  expect(await closed).toMatchObject({ code: 4413 });
  expect(editor.provider.shouldConnect).toBe(false);
});

test("a malformed edit from HTTP does not affect Yjs clients", async () => {
  const author = await openEditor(0, "malformed");
  const url = `${nodes[0]!.client_url}/v1/docs/malformed/edits`;
  expect((await fetch(url, { method: "POST", body: Uint8Array.of(1, 1, 7) })).status).toBe(200);
  author.text.insert(0, "intact");
  const newcomer = await openEditor(1, "malformed");
  await expect.poll(() => newcomer.text.toJSON()).toBe("intact");
});

test("a trace survives moves and a crash of the owner, and stays small", async () => {
  const result = await replayTrace(cluster, nodes, generateTrace(8000));
  expect(result.isCorrect).toBe(true);
  expect(result.downloadBytes).toBeLessThan(1.05 * result.yjsBytes);
  expect(result.storedBytesAfterReconnects).toBeLessThan(2 * result.yjsBytes);
  expect(result.storedBytesAfterReconnects).toBeLessThanOrEqual(result.storedBytes);
});
