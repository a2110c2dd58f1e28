/** Seeded sequences of loads, unloads, moves and edits of nested subdocuments. */
import * as prng from "lib0/prng";
import { expect, test } from "vitest";
import * as Y from "yjs";
import { YjsProvider } from "../src/yjs/index.ts";
import { selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const getCluster = useCluster();
const { getDocumentId, openEditor } = useYjsDocument(getCluster);

const SEEDS = Array.from({ length: 20 }, (_, index) => index + 1);
const STEP_COUNT = 30;
const MAX_DEPTH = 3;

const getPages = (doc: Y.Doc) => doc.getMap<Y.Doc>("pages");

interface Entry {
  parent: Y.Doc;
  key: string;
  doc: Y.Doc;
  depth: number;
}

function listEntries(parent: Y.Doc, depth = 1): Entry[] {
  return [...getPages(parent).entries()].flatMap(([key, doc]) => [
    { parent, key, doc, depth },
    ...listEntries(doc, depth + 1),
  ]);
}

test.each(SEEDS)("every edit of a subdocument is stored at isSaved, seed %i", (seed) =>
  runSequence(seed, false),
);

test.each(SEEDS)("that also holds across disconnect and connect, seed %i", (seed) =>
  runSequence(seed, true),
);

async function runSequence(seed: number, hasReconnects: boolean): Promise<void> {
  const random = prng.create(seed);
  const { client, doc: root, provider } = openEditor();
  client.setSites([]);
  const expectedKeysByGuid: Record<string, string[]> = {};
  let nameCount = 0;
  const createName = () => `n${nameCount++}`;
  const editPage = (doc: Y.Doc) => {
    const key = createName();
    (expectedKeysByGuid[doc.guid] ??= []).push(key);
    doc.getMap("edits").set(key, true);
  };
  const addPage = (parent: Y.Doc, guid = createName()) =>
    getPages(parent).set(createName(), new Y.Doc({ guid, autoLoad: prng.bool(random) }));
  const changePage = ({ doc, depth }: Entry) =>
    editPage(depth < MAX_DEPTH && prng.bool(random) ? addPage(doc) : doc);
  const movePage = ({ parent, key, doc }: Entry) => {
    const steps = [() => getPages(parent).delete(key), () => addPage(parent, doc.guid)];
    if (prng.bool(random)) steps.reverse();
    const runSteps = () => steps.forEach((runStep) => runStep());
    if (prng.bool(random)) parent.transact(runSteps);
    else runSteps();
  };
  const unloadPage = ({ doc }: Entry) => doc.destroy();
  const actions: ((entry: Entry) => void)[] = [
    changePage,
    movePage,
    unloadPage,
    ({ doc }) => doc.load(),
    (entry) => {
      entry.doc.once("afterTransaction", () => prng.oneOf(random, [movePage, unloadPage])(entry));
      if (prng.bool(random)) entry.doc.transact(() => changePage(entry));
      else changePage(entry);
    },
    (entry) =>
      entry.doc.transact(() => {
        changePage(entry);
        prng.oneOf(random, [movePage, unloadPage])(entry);
        changePage(entry);
      }),
  ];
  if (hasReconnects)
    actions.push(() => {
      provider.disconnect();
      provider.connect();
    });
  addPage(root);
  addPage(root);
  for (let step = 0; step < STEP_COUNT; step++) {
    prng.oneOf(random, actions)(prng.oneOf(random, listEntries(root)));
    if (prng.bool(random)) await new Promise(setImmediate);
  }
  client.setSites(selectSite(getCluster()));
  await expect.poll(() => provider.state.refusal ?? provider.state.isSaved).toBe(true);
  const checks = Object.entries(expectedKeysByGuid).map(async ([guid, expectedKeys]) => {
    const doc = new Y.Doc();
    const documentId = `${getDocumentId()}/${guid}`;
    await new YjsProvider(client, documentId, doc, { subdocuments: false }).waitSynced();
    const storedKeys = new Set(doc.getMap("edits").keys());
    doc.destroy();
    expect(storedKeys, guid).toEqual(new Set(expectedKeys));
  });
  await Promise.all(checks);
}
