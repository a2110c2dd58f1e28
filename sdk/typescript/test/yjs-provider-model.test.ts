/** Seeded sequences of a provider's public API, beside a co-editor. Whenever it shows saved, another node has its content. */
import * as prng from "lib0/prng";
import { expect, onTestFinished, test } from "vitest";
import * as Y from "yjs";
import { sleep } from "../src/async.ts";
import { MemoryEditStore } from "../src/memory-store.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const getCluster = useCluster();
const { getDocumentId, createAdminClient, openEditor } = useYjsDocument(getCluster);

const SEED_COUNT = Number(process.env.PROVIDER_SEED_COUNT ?? 12);
const SEEDS = Array.from({ length: SEED_COUNT }, (_, index) => index + 1);
const STEP_COUNT = 50;

const getChapters = (doc: Y.Doc) => doc.getMap<Y.Doc>("chapters");
const getBody = (doc: Y.Doc) => doc.getXmlFragment("body");

function changeBody(doc: Y.Doc, random: prng.PRNG): void {
  const body = getBody(doc);
  if (body.length === 0 || prng.int32(random, 0, 9) === 0) {
    const paragraph = new Y.XmlElement("p");
    paragraph.insert(0, [new Y.XmlText(prng.word(random, 3, 6))]);
    return body.insert(0, [paragraph]);
  }
  const bodyIndex = prng.int32(random, 0, body.length - 1);
  const text = (body.get(bodyIndex) as Y.XmlElement).firstChild as Y.XmlText | null;
  if (!text || prng.int32(random, 0, 4) === 0) return body.delete(bodyIndex);
  const index = prng.int32(random, 0, text.length);
  if (prng.bool(random)) text.insert(index, prng.word(random, 1, 4));
  else text.delete(index, prng.int32(random, 0, text.length - index));
}

test.each(SEEDS)(
  "what a provider shows as saved is stored, within its label, seed %i",
  async (seed) => {
    const [random, store, reader] = [
      prng.create(seed),
      new MemoryEditStore(),
      createAdminClient("london"),
    ];
    const residency = seed % 2 === 0 ? "europe" : undefined;
    let tokenDelayMs = 0;
    const getToken = () => sleep(tokenDelayMs).then(() => "");
    const startClient = () => createClient({ sites: [], store, subject: "", getToken });
    let [client, doc] = [startClient(), new Y.Doc()];
    onTestFinished(() => doc.destroy());
    // Only the first provider has the label. Its stored edits must pass it on.
    let provider = new YjsProvider(client, getDocumentId(), doc, { residency });
    let undoManager = new Y.UndoManager(getBody(doc), { captureTimeout: 0 });

    /** By document ID. No step deletes a marker. */
    const markers = new Map<string, string[]>();
    const addMarker = (target: Y.Doc) => {
      const id = target === doc ? getDocumentId() : `${getDocumentId()}/${target.guid}`;
      const keys = markers.get(id) ?? [];
      markers.set(id, keys);
      keys.push(`marker-${keys.length}`);
      target.getMap("markers").set(keys.at(-1)!, true);
    };
    const getChapter = () => {
      const guid = `chapter-${prng.int32(random, 0, 2)}`;
      return getChapters(doc).get(guid) ?? getChapters(doc).set(guid, new Y.Doc({ guid }));
    };
    let checkCount = 0;
    const checkStoredContent = async () => {
      const expected = new Y.Doc();
      Y.applyUpdate(expected, Y.encodeStateAsUpdate(doc));
      expect(getBody(expected).toJSON()).toBe(getBody(doc).toJSON());
      for (const [id, keys] of markers) {
        const stored = await reader.readYDoc(id);
        expect([...stored.getMap("markers").keys()].sort(), id).toEqual(keys.toSorted());
        expect((await reader.locate(id)).residency, id).toBe(residency);
        if (id !== getDocumentId()) continue;
        const storedBody = getBody(stored).toJSON();
        Y.applyUpdate(stored, Y.encodeStateAsUpdate(expected));
        expect(getBody(stored).toJSON()).toBe(storedBody);
      }
      checkCount++;
    };
    const waitUntilSaved = async () => {
      provider.connect();
      client.setSites(selectSite(getCluster()));
      await provider.waitSynced();
      await provider.waitSaved();
      // A new provider reports only the subdocuments that it has loaded, and the client sends the rest.
      for (const chapter of getChapters(doc).values()) chapter.load();
      await provider.waitSynced();
      await provider.waitSaved();
      await checkStoredContent();
    };
    const replaceProvider = async (isReload: boolean) => {
      // Changes that follow disconnect reach the store at the next connect.
      provider.connect();
      provider.destroy();
      if (isReload) {
        doc.destroy();
        client.close();
        await sleep(0);
        [client, doc] = [startClient(), new Y.Doc()];
        undoManager = new Y.UndoManager(getBody(doc), { captureTimeout: 0 });
      }
      provider = new YjsProvider(client, getDocumentId(), doc, { connect: prng.bool(random) });
    };
    const actions: (() => unknown)[] = [
      () => changeBody(doc, random),
      () => changeBody(doc, random),
      () => changeBody(doc, random),
      () => undoManager.undo(),
      () => undoManager.undo(),
      () => undoManager.redo(),
      () => addMarker(doc),
      () => addMarker(getChapter()),
      () => getChapter().destroy(),
      () => getChapter().load(),
      () => provider.disconnect(),
      () => provider.connect(),
      () => replaceProvider(prng.bool(random)),
      () => client.setSites(prng.bool(random) ? selectSite(getCluster()) : []),
      () => (tokenDelayMs = prng.oneOf(random, [0, 30])),
      async () => {
        if (checkCount === 0) return;
        const other = openEditor("frankfurt");
        await other.provider.waitSynced();
        changeBody(other.doc, random);
        await other.provider.waitSaved().finally(() => other.doc.destroy());
      },
      waitUntilSaved,
    ];
    addMarker(doc);
    for (let step = 0; step < STEP_COUNT; step++) {
      await prng.oneOf(random, actions)();
      if (prng.bool(random)) await sleep(prng.int32(random, 0, 10));
    }
    await waitUntilSaved();
  },
);
