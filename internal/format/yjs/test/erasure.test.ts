/** A compaction deletes exactly what Yjs deletes. YJS_SEED_COUNT runs more seeds. */
import * as prng from "lib0/prng";
import { expect, test } from "vitest";
import * as Y from "yjs";
import { runDriver } from "./driver.ts";
import { generateUpdates } from "./workload.ts";

const SEED_COUNT = 5 * Number(process.env.YJS_SEED_COUNT ?? 40);
const SEEDS = Array.from({ length: SEED_COUNT }, (_, index) => index + 1);

/** Returns only the clients' own writes of two keys, so that no update deletes the loser of a conflict. */
function generateMapWrites(random: prng.PRNG): Uint8Array[] {
  const updates: Uint8Array[] = [];
  const docs = Array.from({ length: 4 }, () => {
    const doc = Object.assign(new Y.Doc(), { clientID: prng.uint32(random, 1, 2 ** 32 - 1) });
    doc.on("update", (update: Uint8Array, origin) => origin !== "remote" && updates.push(update));
    return doc;
  });
  for (let step = prng.int32(random, 2, 60); step > 0; step--) {
    const [doc, key] = [prng.oneOf(random, docs), prng.oneOf(random, ["a", "b"])];
    const action = prng.int32(random, 0, 5);
    if (action < 2) Y.applyUpdate(doc, Y.encodeStateAsUpdate(prng.oneOf(random, docs)), "remote");
    else if (action === 2) doc.getMap().delete(key);
    else doc.getMap().set(key, action === 3 ? new Y.Text("nested") : step);
  }
  return updates;
}

function loadDocument(updates: Uint8Array[]): Y.Doc {
  const doc = new Y.Doc();
  doc.transact((transaction) => {
    for (const update of updates) Y.applyUpdate(doc, update);
    transaction.local = true;
  });
  return doc;
}

function compactHistories(histories: Uint8Array[][]): Uint8Array[] {
  const scenarios = histories.map((updates, index) => ({
    updates,
    stateVector: Uint8Array.of(0),
    batchSize: 1 + (index % 30),
  }));
  return runDriver(scenarios).map(({ compacted }) => compacted);
}

test.each([
  ["concurrent map writes", generateMapWrites],
  ["merged map writes", (random: prng.PRNG) => [Y.mergeUpdates(generateMapWrites(random))]],
  ["every content type", (random: prng.PRNG) => generateUpdates(random, 100)],
])("a compaction of %s keeps no content that Yjs has deleted", (_, generate) => {
  const histories = SEEDS.map((seed) => generate(prng.create(seed)));
  for (const [index, compacted] of compactHistories(histories).entries()) {
    const expected = Y.createDeleteSetFromStructStore(loadDocument(histories[index]!).store);
    const { ds, structs } = Y.decodeUpdate(compacted);
    expect(Y.equalDeleteSets(ds, expected), `seed ${SEEDS[index]}`).toBe(true);
    const withContent = structs.filter(
      (item) => item instanceof Y.Item && !(item.content instanceof Y.ContentDeleted),
    );
    expect(withContent.filter(({ id }) => Y.isDeleted(expected, id))).toEqual([]);
  }
});

test("a write with a missing dependency deletes no concurrent value", () => {
  const histories = SEEDS.map((seed) => {
    const random = prng.create(seed);
    return generateMapWrites(random).filter(() => prng.int32(random, 0, 5) > 0);
  });
  for (const [index, compacted] of compactHistories(histories).entries()) {
    const expected = loadDocument([Y.mergeUpdates(histories[index]!)]).getMap();
    expect(loadDocument([compacted]).getMap().toJSON(), `seed ${SEEDS[index]}`).toEqual(
      expected.toJSON(),
    );
  }
});
