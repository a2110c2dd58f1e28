/** No refusal of a change may keep later typing from being saved. */
import { expect, onTestFinished, test } from "vitest";
import * as Y from "yjs";
import { FaultProxy } from "../../../web/testing/proxy.ts";
import { MAX_DOCUMENT_BYTES } from "../src/validation.ts";
import { useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const MIB = 1 << 20;
const getCluster = useCluster();
const { getDocumentId, openEditor, readStoredText } = useYjsDocument(getCluster);

test("saves the typing after a paste above the edit limit and its undo", async () => {
  const { provider, text } = openEditor();
  await provider.waitSynced();
  const undoManager = new Y.UndoManager(text);
  text.insert(0, "x".repeat(4_500_000));
  undoManager.undo();
  text.insert(0, "later");
  await provider.waitSaved();
  expect(await readStoredText()).toBe("later");
});

test("saves the undo of a deletion above the edit limit", async () => {
  const { provider, text } = openEditor();
  text.insert(0, "x".repeat(6_000_000));
  await provider.waitSaved();
  const undoManager = new Y.UndoManager(text);
  text.delete(0, text.length);
  undoManager.undo();
  text.insert(0, "later");
  await provider.waitSaved();
  expect((await readStoredText()) === `later${"x".repeat(6_000_000)}`).toBe(true);
});

test("saves the typing after a value that nodes refuse, once that is deleted", async () => {
  const { provider, doc, text } = openEditor();
  text.insert(0, "first");
  await provider.waitSaved();
  doc.getMap("map").set("nested", JSON.parse("[".repeat(600) + "]".repeat(600)));
  text.insert(5, " later");
  await expect.poll(() => provider.state.refusal?.code).toBe("invalid_yjs_update");
  doc.getMap("map").delete("nested");
  await provider.waitSaved();
  expect(await readStoredText()).toBe("first later");
});

test("imports a document above the edit limit, and sends nothing when its cache loads", async () => {
  const source = new Y.Doc();
  source.getText().insert(0, "x".repeat(5 * MIB));
  const seqs: number[] = [];
  for (const origin of [undefined, "cache"]) {
    const { client, provider, doc } = openEditor();
    Y.applyUpdate(doc, Y.encodeStateAsUpdate(source), origin);
    await provider.waitSaved();
    seqs.push((await client.read(getDocumentId())).seq);
  }
  expect(seqs).toEqual([1, 1]);
  expect(await readStoredText()).toHaveLength(5 * MIB);
});

test(
  "a full document takes what it refused, once deletions have made room",
  { timeout: 600_000 },
  async () => {
    const { client, provider, text } = openEditor();
    const waitLong = { timeout: 300_000 };
    text.insert(0, "x".repeat(MAX_DOCUMENT_BYTES - MIB));
    await provider.waitSaved();
    text.insert(0, "y".repeat(2 * MIB));
    text.insert(0, "later");
    await expect.poll(() => provider.state.refusal?.code, waitLong).toBe("document_too_large");

    const { refusal } = provider.state;
    text.delete(text.length - 1, 1);
    await expect.poll(() => provider.state.refusal, waitLong).not.toBe(refusal);
    expect((await client.read(getDocumentId(), { after: 1 })).seq).toBe(1);
    expect(provider.state).toMatchObject({ isSaved: false, error: undefined });
    text.delete(7, text.length - 8);
    await provider.waitSaved();
    expect(await readStoredText()).toBe("lateryyx");
    expect(provider.state.refusal).toBeUndefined();
  },
);

test.each([100_000, 5_000_000])(
  "a paste of %i bytes uses one connection, and does not return to its author",
  async (byteCount) => {
    const proxy = await FaultProxy.start(getCluster().getNode("paris").client_url);
    onTestFinished(() => proxy.close());
    const { client, provider, text } = openEditor();
    client.setSites([{ name: "paris", urls: [proxy.url] }]);
    await provider.waitSynced();
    let receivedBytes = 0;
    provider.session.on("page", ({ snapshot, edits }) => {
      for (const entry of [snapshot, ...edits]) receivedBytes += entry?.data.length ?? 0;
    });
    proxy.mode = "refuse";
    for (const typed of ["x".repeat(byteCount), "!"]) {
      text.insert(0, typed);
      await provider.waitSaved();
    }
    await provider.session.waitForSeq(2);
    await client.compactYjsDocument(getDocumentId());
    expect(receivedBytes).toBeLessThan(100);
    expect((await readStoredText()) === text.toJSON()).toBe(true);
  },
);
