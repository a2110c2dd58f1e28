/** Compares the Go implementation with the yjs package. YJS_SEED_COUNT runs more seeds. */
import { inspect } from "node:util";
import * as prng from "lib0/prng";
import { describe, expect, test } from "vitest";
import * as Y from "yjs";
import { runDriver, type Result } from "./driver.ts";
import { generateUpdates } from "./workload.ts";

const SEED_COUNT = Number(process.env.YJS_SEED_COUNT ?? 40);
const SEEDS = Array.from({ length: SEED_COUNT }, (_, index) => index + 1);
const EMPTY_UPDATE = Uint8Array.of(0, 0);
const EMPTY_STATE_VECTOR = Uint8Array.of(0);

/** Applies `updates` as a local transaction, in which Yjs does not delete redundant formatting. */
function loadDocument(updates: Uint8Array[], gc = true): Y.Doc {
  const doc = new Y.Doc({ gc });
  doc.transact((transaction) => {
    for (const update of updates) Y.applyUpdate(doc, update);
    transaction.local = true;
  });
  return doc;
}

/** Lists every visible element with its ID, which does not depend on where structs are split. */
function describeType(type: Pick<Y.AbstractType<unknown>, "_start" | "_map">): unknown {
  const describeItem = ({ deleted, content, id }: Y.Item): unknown[] => {
    if (deleted) return [];
    if (content instanceof Y.ContentType) return [[id, describeType(content.type)]];
    if (content instanceof Y.ContentDoc) return [[id, content.doc.guid, content.opts]];
    if (content instanceof Y.ContentFormat) return [[id, content.key, content.value]];
    return content
      .getContent()
      .map((value: unknown, index) => [id.client, id.clock + index, value]);
  };
  const elements = [];
  for (let item = type._start; item; item = item.right) elements.push(...describeItem(item));
  return [
    elements,
    Object.fromEntries([...type._map].map(([key, item]) => [key, describeItem(item)])),
  ];
}

/**
 * Lists the IDs at which some update has U+FFFD. A client can divide a surrogate pair without
 * creating an update, so two updates may disagree there, and Yjs keeps whichever arrives first.
 */
function listReplacedIds(updates: Uint8Array[]): Y.ID[] {
  return updates
    .flatMap((update) => Y.decodeUpdate(update).structs)
    .flatMap((item) => {
      const text =
        item instanceof Y.Item && item.content instanceof Y.ContentString ? item.content.str : "";
      return [...text.matchAll(/\uFFFD/g)].map(({ index }) =>
        Y.createID(item.id.client, item.id.clock + index),
      );
    });
}

/** Describes the result of `updates`, with the surrogate pairs at `replacedIds` divided. */
function describeDocument(updates: Uint8Array[], replacedIds: Y.ID[]): unknown {
  const doc = loadDocument(updates);
  doc.transact((transaction) => replacedIds.map((id) => Y.getItemCleanStart(transaction, id)));
  return {
    roots: Object.fromEntries([...doc.share].map(([name, type]) => [name, describeType(type)])),
    snapshot: Buffer.from(Y.encodeSnapshot(Y.snapshot(doc))).toString("hex"),
  };
}

function shuffleArray<T>(random: prng.PRNG, values: T[]): T[] {
  const keyed = values.map((value) => ({ value, key: prng.real53(random) }));
  return keyed.sort((a, b) => a.key - b.key).map(({ value }) => value);
}

describe.each(["causal", "shuffled", "incomplete"])("updates in %s order", (order) => {
  const scenarios = SEEDS.map((seed) => {
    const random = prng.create(seed);
    const all = generateUpdates(random, prng.int32(random, 10, 300));
    const updates = order === "causal" ? [...all] : shuffleArray(random, all);
    const withheld = order === "incomplete" ? updates.splice(updates.length / 2) : [];
    const peerUpdates = all.slice(0, prng.int32(random, 0, all.length));
    const stateVector = Y.encodeStateVector(loadDocument(peerUpdates));
    const input = { updates, stateVector, batchSize: prng.int32(random, 1, 100) };
    const replacedIds = order === "causal" ? [] : listReplacedIds(all);
    const expected = describeDocument(all, replacedIds);
    const expectComplete = (actual: Uint8Array[]) =>
      expect(describeDocument([...actual, ...withheld], replacedIds), `seed ${seed}`).toEqual(
        expected,
      );
    return { seed, all, withheld, peerUpdates, input, expectComplete };
  });
  const results = runDriver(scenarios.map(({ input }) => input));
  const cases = scenarios.map((scenario, index) => ({ ...scenario, result: results[index]! }));

  test.each([
    ["the compacted document", (result: Result) => [result.compacted]],
    ["the split document", (result: Result) => result.parts],
    ["the new parts of the updates", (result: Result) => result.added],
    ["the merged updates", (result: Result) => result.merged],
  ])("Yjs loads the same content from %s", (_, selectUpdates) => {
    for (const { result, expectComplete } of cases) expectComplete(selectUpdates(result));
  });

  test("no element of the split document is visible before its last part", () => {
    expect(cases.some(({ result }) => result.parts.length > 2)).toBe(true);
    for (const { seed, result } of cases) {
      expect(loadDocument(result.parts.slice(0, -1)).store.clients.size, `seed ${seed}`).toBe(0);
    }
  });

  test("the difference completes a peer", () => {
    for (const { result, peerUpdates, expectComplete } of cases) {
      expectComplete([...peerUpdates, result.difference]);
    }
  });

  test("the state vector ends at each client's first gap", () => {
    for (const { seed, input, result } of cases) {
      const expected = Y.encodeStateVectorFromUpdate(Y.mergeUpdates(input.updates));
      const actual = Y.decodeStateVector(result.stateVector);
      expect(actual, `seed ${seed}`).toEqual(Y.decodeStateVector(expected));
    }
  });

  test("a synchronised client adds no insertion, and the result is no larger than in Yjs", () => {
    const reconnects = cases.map(({ all, withheld, result }) => ({
      updates: [result.compacted, ...withheld, Y.encodeStateAsUpdate(loadDocument(all)), ...all],
      stateVector: EMPTY_STATE_VECTOR,
      batchSize: 1000,
    }));
    for (const [index, { added, compacted }] of runDriver(reconnects).entries()) {
      // The state may add deletions: only a client can tell which concurrent map value has lost.
      const stateIndex = 1 + cases[index]!.withheld.length;
      expect(Y.decodeUpdate(added[stateIndex]!).structs).toEqual([]);
      expect(Y.mergeUpdates(added.slice(stateIndex + 1))).toEqual(EMPTY_UPDATE);
      expect(compacted.length).toBeLessThanOrEqual(reconnects[index]!.updates[stateIndex]!.length);
    }
  });
});

test("a document that keeps deleted content restores each earlier version", () => {
  const histories = SEEDS.map((seed) => generateUpdates(prng.create(seed), 100));
  const results = runDriver(
    histories.map((updates) => ({
      updates,
      stateVector: EMPTY_STATE_VECTOR,
      batchSize: 7,
      keepsDeleted: true,
    })),
  );
  for (const [index, updates] of histories.entries()) {
    for (let count = 1; count < updates.length; count += 20) {
      const version = Y.snapshot(loadDocument(updates.slice(0, count), false));
      const describeVersion = (stored: Uint8Array[]) => {
        const restored = Y.createDocFromSnapshot(loadDocument(stored, false), version);
        // Yjs divides a surrogate pair whose halves are deleted by two updates, and not by one.
        return inspect(describeDocument([Y.encodeStateAsUpdate(restored)], []), {
          depth: null,
          maxArrayLength: null,
          compact: false,
          sorted: true,
        }).replace(/\\ud[89a-f]../gi, "\uFFFD");
      };
      const actual = describeVersion([results[index]!.compacted]);
      expect(actual, `seed ${SEEDS[index]}`).toEqual(describeVersion(updates));
    }
  }
});

test("Yjs loads every corrupted update that passes validation", () => {
  const scenarios = SEEDS.flatMap((seed) => {
    const random = prng.create(seed);
    const valid = generateUpdates(random, 25);
    return Array.from({ length: 50 }, () => {
      const index = prng.int32(random, 0, valid.length - 1);
      const corrupted = valid[index]!.slice();
      corrupted[prng.int32(random, 0, corrupted.length - 1)]! ^= 1 << prng.int32(random, 0, 7);
      const updates = valid.toSpliced(index, prng.int32(random, 0, 1), corrupted);
      return { updates, stateVector: EMPTY_STATE_VECTOR, batchSize: 10 };
    });
  });
  const accepted = runDriver(scenarios).filter((result) => result.isValid);
  expect(accepted.length).toBeGreaterThan(scenarios.length / 10);
  expect(accepted.length).toBeLessThan(scenarios.length * 0.9);
  for (const result of accepted) {
    for (const updates of [[result.compacted], result.added]) {
      expect(() => Y.encodeStateAsUpdate(loadDocument(updates))).not.toThrow();
    }
  }
});
