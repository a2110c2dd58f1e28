/** Equal Yjs IDs do not prove equal content. */
import { describe, expect, test } from "vitest";
import * as Y from "yjs";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";
import { captureTransaction, FixedStore } from "./yjs-store.ts";

const getCluster = useCluster();
const { getDocumentId, openEditor, readStoredText } = useYjsDocument(getCluster);

async function readSubdocument(guid: string): Promise<string> {
  const doc = new Y.Doc();
  const client = createClient({ sites: selectSite(getCluster()) });
  const { snapshot, edits } = await client.readAll(`${getDocumentId()}/${guid}`);
  for (const { data } of snapshot ? [snapshot, ...edits] : edits) Y.applyUpdate(doc, data);
  return doc.getText().toJSON();
}

describe.each(["the root", "a subdocument"])("in %s, a subdocument saves early typing", (level) => {
  const replacements: Record<string, (pages: Y.Map<Y.Doc>, provider: YjsProvider) => void> = {
    "after a reload": (pages) => pages.get("page")!.destroy(),
    "after a reload while the provider is disconnected": (pages, provider) => {
      provider.disconnect();
      pages.get("page")!.destroy();
    },
    "after an undo of its removal": (pages) => {
      const undoManager = new Y.UndoManager(pages);
      pages.delete("page");
      undoManager.undo();
    },
    "in a second instance": (pages) => void pages.set("page", new Y.Doc({ guid: "page" })),
  };

  test.each(Object.keys(replacements))("%s", async (name) => {
    const { provider, doc } = openEditor();
    const parent = level === "the root" ? doc : doc.getMap<Y.Doc>("books").set("book", new Y.Doc());
    const pages = parent.getMap<Y.Doc>("pages");
    const original = pages.set("page", new Y.Doc({ guid: "page" }));
    original.getText().insert(0, "a long first text;");
    expect(original.clientID).toBe(doc.clientID);
    await provider.waitSaved();

    replacements[name]!(pages, provider);
    const page = pages.get("page")!;
    page.load();
    page.getText().insert(0, "second;");
    provider.connect();
    await provider.waitSynced();
    await provider.waitSaved();
    const stored = await readSubdocument("page");
    expect(stored.split(";").sort()).toEqual(["", "a long first text", "second"]);
    expect(page.getText().toJSON()).toBe(stored);
  });
});

function createDoc(clientID: number): Y.Doc {
  return Object.assign(new Y.Doc(), { clientID });
}

test.each<[string, (doc: Y.Doc, value: string) => unknown]>([
  ["text", (doc, value) => doc.getText().insert(0, value)],
  ["a value", (doc, value) => doc.getMap("map").set("key", { value })],
  ["a key", (doc, value) => doc.getMap("map").set(value, 1)],
  ["a root type", (doc, value) => doc.getText(value).insert(0, "same")],
  ["a node name", (doc, value) => doc.getXmlFragment("xml").push([new Y.XmlElement(value)])],
])("is not saved if the document has %s of another Y.Doc under its IDs", async (_, write) => {
  const openWriter = async (value: string) => {
    const { provider, doc } = openEditor("paris", createDoc(7));
    const claims: boolean[] = [];
    write(doc, value);
    provider.on("state", ({ isSaved }) => claims.push(isSaved));
    await provider.waitSynced();
    return { provider, claims };
  };
  await (await openWriter("one")).provider.waitSaved();
  await (await openWriter("one")).provider.waitSaved();
  const { provider, claims } = await openWriter("two");
  await provider.session.waitSaved();
  expect(provider.state.refusal?.code).toBe("yjs_id_conflict");
  expect([...claims, provider.state.isSaved]).not.toContain(true);
});

test("is not saved if another Y.Doc has used its IDs while it was offline", async () => {
  const [first, second] = [openEditor("paris", createDoc(7)), openEditor("paris", createDoc(7))];
  await second.provider.waitSynced();
  second.client.setSites([]);
  second.text.insert(0, "two");
  first.text.insert(0, "one");
  await first.provider.waitSaved();
  const claims: boolean[] = [];
  second.provider.on("state", ({ isSaved }) => claims.push(isSaved));
  second.client.setSites(selectSite(getCluster()));
  await expect.poll(() => second.provider.state.refusal?.code).toBe("yjs_id_conflict");
  expect(claims).not.toContain(true);
});

test("an object that the application modifies in its Y.Doc is no conflict", async () => {
  const { provider, doc } = openEditor();
  for (const key of ["before the sync", "after the sync"]) {
    doc.getMap<{ x: number }>("shapes").set(key, { x: 1 }).x++;
    await provider.waitSaved();
  }
  provider.disconnect();
  provider.connect();
  await provider.waitSynced();
  expect(provider.state).toMatchObject({ isSaved: true, refusal: undefined });
});

test.each(["before", "after"])(
  "a modified object from a cache that loads %s the provider is no conflict",
  async (order) => {
    const author = openEditor();
    for (const key of ["replaced", "modified"]) author.doc.getMap("shapes").set(key, { x: 1 });
    await author.provider.waitSaved();
    const doc = new Y.Doc();
    const shapes = doc.getMap<{ x: number }>("shapes");
    new Y.UndoManager(shapes);
    const loadCache = () => Y.applyUpdate(doc, Y.encodeStateAsUpdate(author.doc), "cache");
    if (order === "before") loadCache();
    const { provider } = openEditor("paris", doc);
    if (order === "after") loadCache();
    for (const shape of shapes.values()) shape.x++;
    shapes.set("replaced", shapes.get("replaced")!);
    await provider.waitSynced();
    expect(provider.state.refusal).toBeUndefined();
    await provider.waitSaved();
  },
);

test("a cache with another number under the document's IDs is a conflict", async () => {
  const [author, copy, doc] = [openEditor("paris", createDoc(7)), createDoc(7), new Y.Doc()];
  author.doc.getMap("map").set("key", 1);
  await author.provider.waitSaved();
  Y.applyUpdate(
    doc,
    captureTransaction(copy, () => copy.getMap("map").set("key", 2)),
  );
  const { provider } = openEditor("paris", doc);
  await provider.waitSynced();
  expect(provider.state.refusal?.code).toBe("yjs_id_conflict");
});

test("keeps a stored update whose IDs the document has for other content", async () => {
  const author = openEditor("paris", createDoc(7));
  author.text.insert(0, "saved");
  await author.provider.waitSaved();
  const copy = createDoc(7);
  const update = captureTransaction(copy, () => copy.getText().insert(0, "a longer draft"));
  const store = new FixedStore(getDocumentId(), [[update]]);
  const claimQueues = store.claimQueues.bind(store);
  const waitForPages = () => provider.session.waitSynced();
  store.claimQueues = () => Promise.resolve().then(waitForPages).then(claimQueues);
  const client = createClient({ sites: selectSite(getCluster()), store });
  const provider: YjsProvider = new YjsProvider(client, getDocumentId(), new Y.Doc(), {
    connect: false,
  });
  const codes: string[] = [];
  provider.on("warning", ({ code }) => codes.push(code));
  provider.connect();
  await expect.poll(() => codes).toEqual(["yjs_id_conflict"]);
  expect([await readStoredText(), store.editCount]).toEqual(["saved", 1]);
  provider.doc.destroy();
});
