/** restoreVersion and updateYDoc beside other edits and faults. */
import { beforeEach, describe, expect, onTestFinished, test, vi } from "vitest";
import * as Y from "yjs";
import { FaultProxy } from "../../../web/testing/proxy.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { computeRevert } from "../src/yjs/revert.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const getCluster = useCluster();
const { getDocumentId, createAdminClient, openEditor, readStoredText } = useYjsDocument(getCluster);

/** Stores `content` at seq 1, and replaces it with "mistake" at seq 2. */
async function replaceContent(content = "plan"): Promise<void> {
  const client = createAdminClient();
  await client.updateYDoc(getDocumentId(), (doc) => doc.getText().insert(0, content));
  await client.updateYDoc(getDocumentId(), (doc) =>
    doc.getText().applyDelta([{ delete: content.length }, { insert: "mistake" }]),
  );
}

async function openSyncedEditor(site?: string) {
  const editor = openEditor(site);
  await editor.provider.waitSynced();
  return editor;
}

test("a restore that waits for a connection keeps what is saved after its call", async () => {
  await replaceContent();
  const [caller, other] = [await openSyncedEditor(), await openSyncedEditor("london")];
  caller.client.setSites([]);
  const restored = caller.provider.restoreVersion(1);
  other.text.insert(0, "later ");
  await other.provider.waitSaved();
  caller.client.setSites(selectSite(getCluster()));
  await restored;
  expect(caller.text.toJSON().replace("later ", "")).toBe("plan");
  expect(await readStoredText()).toContain("later ");
});

test("a restore reverts an earlier edit that its provider has not received", async () => {
  await replaceContent();
  const { provider, client, text } = await openSyncedEditor();
  client.setSites([]);
  await createAdminClient().updateYDoc(getDocumentId(), (doc) => doc.getText().insert(0, "import"));
  await readStoredText();
  const restored = provider.restoreVersion(1);
  client.setSites(selectSite(getCluster()));
  await restored;
  expect([text.toJSON(), await readStoredText()]).toEqual(["plan", "plan"]);
});

test("a restore reverts an earlier edit that its provider is still downloading", async () => {
  await replaceContent();
  const proxy = await FaultProxy.start(getCluster().getNode("paris").client_url);
  onTestFinished(() => proxy.close());
  const client = createClient({ sites: [{ name: "paris", urls: [proxy.url] }] });
  const provider = new YjsProvider(client, getDocumentId(), new Y.Doc());
  onTestFinished(() => provider.doc.destroy());
  await provider.waitSynced();
  proxy.bytesPerSecond = 8 << 20;
  const insertImport = (doc: Y.Doc) => doc.getText().insert(0, "x".repeat(12 << 20));
  await createAdminClient().updateYDoc(getDocumentId(), insertImport);
  await provider.restoreVersion(1);
  expect(await readStoredText()).toHaveLength("plan".length);
});

test("a restore waits for, and reverts, the caller's unsaved changes", async () => {
  await replaceContent();
  const { provider, text } = await openSyncedEditor();
  text.insert(0, "unsaved");
  await provider.restoreVersion(1);
  expect([text.toJSON(), await readStoredText()]).toEqual(["plan", "plan"]);
});

test("a restore does not wait for changes that follow its call", async () => {
  await replaceContent();
  const { provider, doc, text } = await openSyncedEditor();
  // Each ack causes a change, so the provider is never saved.
  const addKey = () => doc.getArray("keys").push(["key"]);
  provider.session.on("ack", addKey);
  for (let count = 0; count < 2; count++) addKey();
  await provider.restoreVersion(1);
  expect(text.toJSON()).toBe("plan");
});

test("a restore reverts a refused change inside the restored text", async () => {
  const { provider, doc, text } = await openSyncedEditor();
  text.insert(0, "plan");
  await provider.waitSaved();
  doc.transact(() => {
    text.insert(2, "unsaved");
    text.delete(0, text.length);
    doc.getMap("values").set("too deep", JSON.parse("[".repeat(1500) + "]".repeat(1500)));
  });
  await expect.poll(() => provider.state.refusal?.code).toBe("invalid_yjs_update");
  await provider.restoreVersion(1);
  await provider.waitSaved();
  expect([text.toJSON(), await readStoredText()]).toEqual(["plan", "plan"]);
});

test("a restore is refused while the Y.Doc has half of a cache's change", async () => {
  const { provider, doc, text } = await openSyncedEditor();
  text.insert(0, "plan");
  await provider.waitSaved();
  const author = new Y.Doc();
  Y.applyUpdate(author, Y.encodeStateAsUpdate(doc));
  author.getText().insert(4, "missing from the cache");
  author.once("update", (update) => Y.applyUpdate(doc, update, "cache"));
  author.transact(() => {
    author.getText().insert(5, "pending");
    author.getText().delete(0, 4);
  });
  await expect(provider.restoreVersion(1)).rejects.toMatchObject({
    code: "missing_yjs_dependency",
  });
  expect(await readStoredText()).toBe("plan");
});

test.each([4, 1 << 20, 5 << 20])(
  "of concurrent restores of %i bytes, one takes effect",
  async (length) => {
    await replaceContent("x".repeat(length));
    const [first, second] = [await openSyncedEditor(), await openSyncedEditor("london")];
    const outcomes = await Promise.all(
      [first, first, second].map(({ provider }) =>
        provider.restoreVersion(1).then(
          () => "restored",
          ({ code }: { code: string }) => code,
        ),
      ),
    );
    expect(outcomes.sort()).toEqual(["restore_conflict", "restore_conflict", "restored"]);
    expect(await readStoredText()).toHaveLength(length);
  },
);

test("a restore succeeds while another user types", async () => {
  await replaceContent();
  const [caller, other] = [await openSyncedEditor(), await openSyncedEditor("london")];
  const restored = caller.provider.restoreVersion(1);
  for (let count = 0; count < 20; count++) {
    await other.provider.waitSaved();
    await caller.client.locate(getDocumentId());
    other.text.insert(0, "!");
  }
  await Promise.all([restored, other.provider.waitSaved()]);
  const storedText = await readStoredText();
  expect([storedText.replaceAll("!", ""), storedText.length]).toEqual(["plan", 24]);
});

test.each([false, true])(
  "a restore fails if a later one has finished during its upload, with a compaction: %s",
  async (isCompacted) => {
    const length = 5 << 20;
    await replaceContent("x".repeat(length));
    const [first, second] = [await openSyncedEditor(), await openSyncedEditor("london")];
    const upload = first.client.uploadYjsUpdate.bind(first.client);
    first.client.uploadYjsUpdate = async (...parameters) => {
      await second.provider.restoreVersion(1);
      if (isCompacted) await second.client.compactYjsDocument(getDocumentId());
      return upload(...parameters);
    };
    await expect(first.provider.restoreVersion(1)).rejects.toMatchObject({
      code: "restore_conflict",
    });
    expect(await readStoredText()).toHaveLength(length);
  },
);

test("successive restores each take effect, under a client ID that names them", async () => {
  await replaceContent();
  const { provider, client, text } = await openSyncedEditor();
  const texts: string[] = [];
  for (const seq of [1, 2, 3]) {
    await provider.restoreVersion(seq);
    texts.push(text.toJSON());
  }
  expect(texts).toEqual(["plan", "mistake", "plan"]);
  const { edits } = await client.readAll(getDocumentId(), { after: 4 });
  expect(edits[0]!.clientId).toMatch(/^restore-/);
  expect(provider.state.isSaved).toBe(true);
});

function revertChange(doc: Y.Doc, change: () => void): void {
  const earlier = new Y.Doc({ gc: false });
  Y.applyUpdate(earlier, Y.encodeStateAsUpdate(doc));
  change();
  Y.applyUpdate(doc, computeRevert(earlier, doc)!);
}

test.each<[string, (text: Y.Text) => void]>([
  ["an insertion", (text) => text.insert(2, "\ude01\ud83d")],
  ["a deletion", (text) => text.delete(2, 2)],
  ["a format", (text) => text.format(0, 2, { bold: true })],
  [
    "an insertion that is deleted with all text",
    (text) => (text.insert(4, "x"), text.delete(0, 7)),
  ],
])("a revert repairs an emoji that %s has divided", (_, divide) => {
  const doc = new Y.Doc();
  doc.getText().insert(0, "a👍😁b");
  revertChange(doc, () => divide(doc.getText()));
  expect(doc.getText().toDelta()).toEqual([{ insert: "a👍😁b" }]);
});

test("a revert keeps the users of Y.PermanentUserData", () => {
  const doc = new Y.Doc();
  const users = new Y.PermanentUserData(doc);
  doc.getText().insert(0, "plan");
  revertChange(doc, () => {
    users.setUserMapping(doc, 7, "later user");
    doc.getText().insert(0, "mistake");
  });
  expect([doc.getText().toJSON(), doc.getMap("users").size]).toEqual(["plan", 1]);
});

test.each(["updateYDoc", "a provider whose text is defined after the sync"])(
  "a deletion by %s does not spread a format",
  async (author) => {
    const client = createAdminClient();
    await client.updateYDoc(getDocumentId(), (doc) => {
      doc.getText().insert(0, "one two three");
      doc.getText().format(4, 3, { bold: true });
    });
    const deleteText = (doc: Y.Doc) => doc.getText().delete(5, 4);
    if (author === "updateYDoc") {
      await client.updateYDoc(getDocumentId(), deleteText);
    } else {
      const provider = new YjsProvider(client, getDocumentId(), new Y.Doc());
      await provider.waitSynced();
      deleteText(provider.doc);
      await provider.waitSaved().finally(() => provider.doc.destroy());
    }
    expect((await client.readYDoc(getDocumentId())).getText().toDelta()).toEqual([
      { insert: "one " },
      { insert: "t", attributes: { bold: true } },
      { insert: "hree" },
    ]);
  },
);

test("updateYDoc stores what it writes into subdocuments, under the label of the root", async () => {
  const client = createAdminClient();
  await client.create(getDocumentId(), { residency: "europe" });
  await client.updateYDoc(getDocumentId(), (doc) => {
    const chapter = doc.getMap<Y.Doc>().set("chapter", new Y.Doc({ guid: "chapter" }));
    chapter
      .getMap<Y.Doc>()
      .set("page", new Y.Doc({ guid: "page" }))
      .getText()
      .insert(0, "text");
  });
  const pageId = `${getDocumentId()}/page`;
  expect((await client.readYDoc(pageId)).getText().toJSON()).toBe("text");
  expect((await client.locate(pageId)).residency).toBe("europe");
});

test("an updateYDoc whose upload times out invites no repetition", async () => {
  const proxy = await FaultProxy.start(getCluster().getNode("paris").client_url);
  onTestFinished(() => (vi.useRealTimers(), proxy.close()));
  const client = createClient({ sites: [{ name: "paris", urls: [proxy.url] }] });
  const outcome = client
    .updateYDoc(getDocumentId(), (doc) => {
      doc.getText().insert(0, "text");
      proxy.resetConnections("refuse");
      vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout"] });
    })
    .catch((error: unknown) => error);
  let isSettled = false;
  void outcome.then(() => (isSettled = true));
  while (!isSettled) {
    await new Promise(setImmediate);
    if (vi.isFakeTimers()) await vi.advanceTimersByTimeAsync(1000);
  }
  expect(await outcome).toMatchObject({ code: "outcome_unknown", retryable: false });
});

// journal/bugs/restore-version-uses-device-clock.md
describe("a device with a slow clock restores at a node that does not send its time", () => {
  let storedText: string;
  beforeEach(async () => {
    await replaceContent();
    const { provider, client } = await openSyncedEditor();
    client.setSites([]);
    await createAdminClient().updateYDoc(getDocumentId(), (doc) =>
      doc.getText().insert(0, "import"),
    );
    await readStoredText();
    // A node of release 0.4.0 omits Response.timeMs.
    vi.spyOn(client, "fetchNodeTimeMs").mockResolvedValue(undefined);
    const getTimeMs = Date.now;
    const slowClock = vi.spyOn(Date, "now").mockImplementation(() => getTimeMs() - 60_000);
    onTestFinished(() => slowClock.mockRestore());
    const restored = provider.restoreVersion(1);
    client.setSites(selectSite(getCluster()));
    await restored;
    storedText = await readStoredText();
    expect(storedText).toContain("plan");
  });

  test.fails("an edit from before the call is reverted", () => expect(storedText).toBe("plan"));
});
