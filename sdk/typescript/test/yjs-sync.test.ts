/** The sync by state vector: what a provider receives when it opens a document, or returns to it. */
import * as prng from "lib0/prng";
import { expect, test } from "vitest";
import * as Y from "yjs";
import { generateUpdates } from "../../../internal/format/yjs/test/workload.ts";
import type { Client } from "../src/index.ts";
import { IdSet } from "../src/yjs/id-set.ts";
import type { YjsProvider } from "../src/yjs/index.ts";
import { ReceivedIds } from "../src/yjs/received-ids.ts";
import { getDocumentChanges } from "../src/yjs/updates.ts";
import { selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const getCluster = useCluster();
const { getDocumentId, createAdminClient, openEditor } = useYjsDocument(getCluster);

interface Editor {
  client: Client;
  provider: YjsProvider;
}

/** Returns the array to which the data of each later entry of the provider's pages is added. */
function recordEntries({ provider }: Editor): Uint8Array[] {
  const entries: Uint8Array[] = [];
  provider.session.on("page", ({ snapshot, edits }) => {
    for (const { data } of snapshot ? [snapshot, ...edits] : edits) entries.push(data.slice());
  });
  return entries;
}

async function goOffline({ client, provider }: Editor): Promise<void> {
  client.setSites([]);
  await expect.poll(() => provider.state.isSynced).toBe(false);
}

async function goOnline({ client, provider }: Editor): Promise<void> {
  client.setSites(selectSite(getCluster()));
  await provider.waitSynced();
}

/** Returns the IDs whose content is in `entries`. */
function listContentIds(entries: Uint8Array[]): IdSet {
  const ids = new IdSet();
  for (const struct of entries.flatMap((data) => Y.decodeUpdate(data).structs)) {
    if (struct instanceof Y.Item && !(struct.content instanceof Y.ContentDeleted))
      ids.addRange(struct.id.client, struct.id.clock, struct.id.clock + struct.length);
  }
  return ids;
}

test.each([false, true])(
  "a provider with readOnly: %s gets no text that a connected writer has deleted",
  async (readOnly) => {
    const writer = openEditor();
    writer.text.insert(0, "public secret");
    await writer.provider.waitSaved();
    writer.text.delete(6, 7);
    await writer.provider.waitSaved();
    const reader = openEditor("frankfurt", undefined, { readOnly });
    const entries = recordEntries(reader);
    await reader.provider.waitSynced();
    expect(reader.text.toJSON()).toBe("public");
    expect(Buffer.concat(entries).includes("secret")).toBe(false);
    expect((await writer.client.read(getDocumentId())).edits).toHaveLength(2);
  },
);

test.each([
  ["an append", 100_000],
  ["an upload", 1_000_000],
])(
  "a provider that returns after a compaction does not download %s of its own",
  async (_, size) => {
    const [editor, other] = [openEditor(), openEditor()];
    await editor.provider.waitSynced();
    editor.text.insert(0, "x".repeat(size));
    await editor.provider.session.waitForSeq(1);
    await editor.provider.waitSaved();
    await goOffline(editor);
    await expect.poll(() => other.text.length).toBe(size);
    other.text.insert(0, "missed");
    await other.provider.waitSaved();
    await other.client.compactYjsDocument(getDocumentId());
    const entries = recordEntries(editor);
    await goOnline(editor);
    expect(editor.text.length).toBe(size + "missed".length);
    expect(Buffer.concat(entries).length).toBeLessThan(100);
  },
);

test("a provider that returns finds a conflict with its own offline changes", async () => {
  const editor = openEditor();
  editor.text.insert(0, "common ");
  await editor.provider.waitSynced();
  await editor.provider.waitSaved();
  await goOffline(editor);
  const twin = new Y.Doc();
  Y.applyUpdate(twin, Y.encodeStateAsUpdate(editor.doc));
  twin.clientID = editor.doc.clientID;
  twin.getText().insert(7, "first");
  await createAdminClient().open(getDocumentId()).append(Y.encodeStateAsUpdate(twin));
  editor.text.insert(7, "other");
  await goOnline(editor);
  expect(editor.provider.state).toMatchObject({
    isSaved: false,
    refusal: { code: "yjs_id_conflict" },
  });
});

test("an object that is modified after its encoding is no conflict in a difference", async () => {
  const editor = openEditor();
  editor.client.setSites([]);
  const values = [{ count: 1 }, { count: 2 }];
  for (const value of values) editor.doc.getArray("list").push([value]);
  // The document gets these updates before the provider's first sync, as from an attempt without an answer.
  await createAdminClient().open(getDocumentId()).append(Y.encodeStateAsUpdate(editor.doc));
  for (const value of values) value.count++;
  await goOnline(editor);
  expect(editor.provider.state.refusal).toBeUndefined();
  await editor.provider.waitSaved();
});

test("the state vector has an acknowledged insertion only when the pages have reached it", () => {
  const [received, insertions] = [new ReceivedIds(), new IdSet()];
  insertions.addRange(7, 0, 5);
  received.recordAcknowledged(insertions, 3);
  const vectors = [2, 3].map((lastSeq) => {
    received.recordLastSeq(lastSeq);
    return [...Y.decodeStateVector(received.encodeStateVector())];
  });
  expect(vectors).toEqual([[], [[7, 5]]]);
});

test("a provider returns to a document with more authors than its state vector holds", async () => {
  const updates = Array.from({ length: 12_000 }, (_, index) => {
    const author = Object.assign(new Y.Doc(), { clientID: 2 ** 31 + index });
    author.getMap("map").set(String(index), index);
    return Y.encodeStateAsUpdate(author);
  });
  const session = createAdminClient().open(getDocumentId(), { skipHistory: true });
  await Promise.all(updates.slice(1).map((update) => session.append(update)));
  const editor = openEditor();
  await editor.provider.waitSynced();
  await goOffline(editor);
  await session.append(updates[0]!);
  await goOnline(editor);
  expect(editor.doc.getMap("map").size).toBe(updates.length);
});

test.each(Array.from({ length: 30 }, (_, seed) => seed))(
  "a provider that leaves and returns gets all content and none that is deleted, seed %i",
  async (seed) => {
    const random = prng.create(seed);
    const updates = generateUpdates(random, 200);
    const updateCount = updates.length;
    const admin = createAdminClient();
    const session = admin.open(getDocumentId(), { skipHistory: true });
    const editor = openEditor("paris", undefined, { subdocuments: false });
    const entries = recordEntries(editor);
    const expected = new Y.Doc();
    const appendSome = async () => {
      const batch = updates.splice(0, prng.int32(random, 1, 40));
      for (const update of batch) Y.applyUpdate(expected, update);
      return (await Promise.all(batch.map((update) => session.append(update)))).at(-1)?.seq ?? 0;
    };
    while (updates.length > 0) {
      await goOffline(editor);
      await appendSome();
      if (prng.bool(random)) await admin.compactYjsDocument(getDocumentId());
      if (prng.bool(random)) await appendSome();
      const known = getDocumentChanges(editor.doc).insertions;
      entries.length = 0;
      await goOnline(editor);
      const [received, { deletions }] = [listContentIds(entries), getDocumentChanges(expected)];
      expect([...received.intersect(deletions)]).toEqual([]);
      expect([...received.intersect(known)]).toEqual([]);
      await editor.provider.session.waitForSeq(await appendSome());
      expect(Y.snapshot(editor.doc)).toEqual(Y.snapshot(expected));
      expect(editor.provider.state).toMatchObject({ isSaved: true, refusal: undefined });
    }
    // The provider would have sent whatever it took for missing.
    expect(editor.provider.session.lastSeq).toBe(updateCount);
  },
);
