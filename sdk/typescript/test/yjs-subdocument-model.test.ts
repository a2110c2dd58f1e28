/** Seeded sequences of loads, unloads, moves and edits of nested subdocuments. */
import * as prng from "lib0/prng";
import { expect, onTestFinished, test } from "vitest";
import * as Y from "yjs";
import { sleep } from "../src/async.ts";
import type { EditStore } from "../src/index.ts";
import { MemoryEditStore } from "../src/memory-store.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const getCluster = useCluster();
const { getDocumentId } = useYjsDocument(getCluster);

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

test.each(SEEDS)("that also holds with a failing store and a changing network, seed %i", (seed) =>
  runSequence(seed, true, true),
);

test.each(SEEDS)("that also holds for changes between disconnect and connect, seed %i", (seed) =>
  runSequence(seed, true, true, true),
);

/** Returns a store whose writes fail while `isFailing` returns true, and take a task. */
function createUnreliableStore(isFailing: () => boolean): EditStore {
  const store = new MemoryEditStore();
  const createQueue = store.createQueue.bind(store);
  store.createQueue = (...name) => {
    const queue = createQueue(...name);
    const addEdits: typeof queue.addEdits = async (...parameters) => {
      await new Promise(setImmediate);
      if (isFailing()) throw new Error("injected");
      return queue.addEdits(...parameters);
    };
    return { ...queue, addEdits };
  };
  return store;
}

async function runSequence(
  seed: number,
  hasReconnects: boolean,
  hasFaults = false,
  staysDisconnected = false,
): Promise<void> {
  const random = prng.create(seed);
  let isStoreFailing = false;
  const store = hasFaults ? createUnreliableStore(() => isStoreFailing) : null;
  const [client, root] = [createClient({ sites: [], store }), new Y.Doc()];
  const provider = new YjsProvider(client, getDocumentId(), root);
  onTestFinished(() => root.destroy());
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
  if (hasFaults)
    actions.push(
      () => (isStoreFailing = !isStoreFailing),
      () => client.setSites(prng.bool(random) ? selectSite(getCluster()) : []),
    );
  if (staysDisconnected) actions.push(...[0, 1].map(() => () => provider.disconnect()));
  addPage(root);
  addPage(root);
  for (let step = 0; step < STEP_COUNT; step++) {
    prng.oneOf(random, actions)(prng.oneOf(random, listEntries(root)));
    if (prng.bool(random)) await new Promise(setImmediate);
    if (hasFaults && prng.int32(random, 0, 4) === 0) await sleep(prng.int32(random, 1, 60));
  }
  provider.connect();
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
