/** Changes that a Y.Doc gets while its provider has no session, or no connection. */
import { expect, test } from "vitest";
import * as Y from "yjs";
import { selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const getCluster = useCluster();
const { getDocumentId, createAdminClient, openEditor } = useYjsDocument(getCluster);

const addChapter = (doc: Y.Doc) =>
  doc.getMap<Y.Doc>("chapters").set("chapter", new Y.Doc({ guid: "chapter" }));
const readChapter = () => createAdminClient().readYDoc(`${getDocumentId()}/chapter`);

test.each([
  ["unloaded", (chapter: Y.Doc) => chapter.destroy()],
  ["removed", (_: Y.Doc, root: Y.Doc) => root.getMap("chapters").delete("chapter")],
])("a subdocument that is changed and %s while disconnected is saved", async (_, unload) => {
  const { provider, doc } = openEditor();
  const chapter = addChapter(doc);
  chapter.getText().insert(0, "saved");
  await provider.waitSaved();
  provider.disconnect();
  expect(provider.state.isSaved).toBe(true);
  chapter.getText().insert(5, " typed");
  unload(chapter, doc);
  expect(provider.state.isSaved).toBe(false);
  provider.connect();
  await provider.waitSaved();
  expect((await readChapter()).getText().toJSON()).toBe("saved typed");
});

test("a subdocument that is unloaded before the first connect is saved", async () => {
  const { provider, doc } = openEditor("paris", undefined, { connect: false });
  const chapter = addChapter(doc);
  chapter.transact(() => {
    chapter.destroy();
    chapter.getText().insert(0, "draft");
  });
  provider.connect();
  await provider.waitSaved();
  expect((await readChapter()).getText().toJSON()).toBe("draft");
});

test.each(["root", "new subdocument"])(
  "an undo in the %s while disconnected gives every client the same order",
  async (target) => {
    const { provider, doc, client } = openEditor();
    await provider.waitSynced();
    provider.disconnect();
    const isRoot = target === "root";
    const fragment = (isRoot ? doc : addChapter(doc)).getXmlFragment("xml");
    const undoManager = new Y.UndoManager(fragment, { captureTimeout: 0 });
    const [paragraph, text] = [new Y.XmlElement("p"), new Y.XmlText("abcd")];
    paragraph.insert(0, [text]);
    fragment.insert(0, [paragraph]);
    text.delete(2, 2);
    undoManager.undo();
    text.insert(3, "efgh");
    text.insert(6, "ij");
    text.delete(4, 3);
    fragment.delete(0);
    undoManager.undo();
    provider.connect();
    await provider.waitSaved();
    const stored = await (isRoot ? client.readYDoc(getDocumentId()) : readChapter());
    expect(stored.getXmlFragment("xml").toJSON()).toBe(fragment.toJSON());
  },
);

test("a deleted subdocument is not editable until it is unloaded", async () => {
  const { provider, doc } = openEditor();
  const chapter = addChapter(doc);
  await provider.waitSynced();
  const warning = new Promise((resolve) => provider.on("warning", resolve));
  await createAdminClient().delete(`${getDocumentId()}/chapter`);
  await warning;
  expect(provider.state.isEditable).toBe(false);
  chapter.destroy();
  expect(provider.state.isEditable).toBe(true);
});

test("a deleted document is not editable after disconnect", async () => {
  const { provider } = openEditor();
  await provider.waitSynced();
  await createAdminClient().delete(getDocumentId());
  await expect.poll(() => provider.state.error?.code).toBe("deleted");
  provider.disconnect();
  expect(provider.state.isEditable).toBe(false);
});

test("text that is pasted and deleted offline is in no edit", async () => {
  const { provider, client, text } = openEditor();
  await provider.waitSynced();
  client.setSites([]);
  text.insert(0, "password");
  text.delete(0, 8);
  text.insert(0, "agenda");
  client.setSites(selectSite(getCluster()));
  await provider.waitSaved();
  const { edits } = await client.readAll(getDocumentId());
  const bytes = Buffer.concat(edits.map(({ data }) => data));
  expect([bytes.includes("password"), bytes.includes("agenda")]).toEqual([false, true]);
});

test("an update that is submitted to the provider's session offline is saved with the provider's", async () => {
  const { provider, client, text } = openEditor();
  await provider.waitSynced();
  client.setSites([]);
  await expect.poll(() => provider.state.isSynced).toBe(false);
  const author = new Y.Doc();
  author.getText("other").insert(0, "submitted");
  provider.session.submit(Y.encodeStateAsUpdate(author));
  text.insert(0, "typed");
  client.setSites(selectSite(getCluster()));
  await provider.waitSaved();
  const stored = await client.readYDoc(getDocumentId());
  expect([stored.getText("other"), stored.getText()].map(String)).toEqual(["submitted", "typed"]);
});
