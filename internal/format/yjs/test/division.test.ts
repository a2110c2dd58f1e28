/** A divided update changes a real Y.Doc once, with its last part. YJS_SEED_COUNT runs more seeds. */
import * as prng from "lib0/prng";
import { expect, test } from "vitest";
import * as Y from "yjs";
import { runDriver } from "./driver.ts";
import { generateUpdates } from "./workload.ts";

const SEED_COUNT = 2 * Number(process.env.YJS_SEED_COUNT ?? 40);

/** Applies `update` as a local transaction, in which Yjs does not delete redundant formatting. */
function applyUpdate(doc: Y.Doc, update: Uint8Array): void {
  doc.transact((transaction) => {
    Y.applyUpdate(doc, update);
    transaction.local = true;
  });
}

function loadDocument(updates: Uint8Array[]): Y.Doc {
  const doc = new Y.Doc();
  for (const update of updates) applyUpdate(doc, update);
  return doc;
}

/** Encodes the integrated and the deleted IDs, which determine what an editor shows. */
function describeState(doc: Y.Doc): string {
  return Buffer.from(Y.encodeSnapshot(Y.snapshot(doc))).toString("hex");
}

/** Returns changes of `doc` that are larger than a piece: pastes, values and scattered deletions. */
function generateLargeChanges(random: prng.PRNG, doc: Y.Doc, clientIds: number[]): Uint8Array[] {
  const updates: Uint8Array[] = [];
  doc.on("update", (update: Uint8Array) => updates.push(update));
  const text = doc.getText("pasted");
  for (let count = prng.int32(random, 0, 6); count > 0; count--) {
    doc.clientID = prng.oneOf(random, clientIds);
    const length = prng.int32(random, 1, 40_000);
    doc.transact(() => {
      for (let index = text.length - 1; index > 0; index -= prng.int32(random, 2, 2000)) {
        text.delete(index, 1);
      }
      if (prng.bool(random)) doc.getMap("files").set("image", new Uint8Array(length));
      else text.insert(prng.int32(random, 0, text.length), "é".repeat(length));
    });
  }
  return updates;
}

const scenarios = Array.from({ length: SEED_COUNT }, (_, index) => {
  const random = prng.create(index + 1);
  const clientIds = Array.from({ length: prng.int32(random, 1, 12) }, () =>
    prng.uint32(random, 1, 2 ** 32 - 1),
  );
  const small = generateUpdates(random, prng.int32(random, 10, 200), clientIds);
  const updates = [...small, ...generateLargeChanges(random, loadDocument(small), clientIds)];
  const knownCount = prng.int32(random, 0, 3) === 0 ? 0 : prng.int32(random, 0, updates.length);
  const known = updates.slice(0, knownCount);
  const stateVector = Y.encodeStateVector(loadDocument(known));
  const partBytes = prng.oneOf(random, [1, 100, 1000, 30_000]);
  return { seed: index + 1, known, input: { updates, stateVector, partBytes, batchSize: 1000 } };
});
const results = runDriver(scenarios.map(({ input }) => input));

test.each([
  ["one transfer", false],
  ["a transfer that follows an interrupted one", true],
])("%s is invisible until its last part, which completes the receiver", (_, isRepeated) => {
  expect(results.filter(({ missingParts }) => missingParts.length > 2).length).toBeGreaterThan(
    SEED_COUNT / 3,
  );
  for (const [index, { seed, known, input }] of scenarios.entries()) {
    const parts = results[index]!.missingParts;
    const interrupted = isRepeated ? parts.slice(0, Math.floor(parts.length / 2)) : [];
    const receiver = loadDocument(known);
    const stateBefore = describeState(receiver);
    for (const part of [...interrupted, ...parts]) {
      expect(describeState(receiver), `seed ${seed}`).toBe(stateBefore);
      applyUpdate(receiver, part);
    }
    const expected = describeState(loadDocument(input.updates));
    expect(describeState(receiver), `seed ${seed}`).toBe(expected);
    expect([receiver.store.pendingStructs, receiver.store.pendingDs]).toEqual([null, null]);
  }
});

test("no struct before the last part could be placed by a receiver that ignores gaps in the clocks", () => {
  for (const [index, { seed, input }] of scenarios.entries()) {
    const vector = Y.decodeStateVector(input.stateVector);
    const isMissing = (id: unknown) =>
      id instanceof Y.ID && id.clock >= (vector.get(id.client) ?? 0);
    const placeable = results[index]!.missingParts.slice(0, -1)
      .flatMap((part) => Y.decodeUpdate(part).structs)
      .filter((struct) => !(struct instanceof Y.Skip))
      .filter(
        (struct) =>
          !(
            struct instanceof Y.Item &&
            [struct.origin, struct.rightOrigin, struct.parent].some(isMissing)
          ),
      );
    expect(
      placeable.map(({ id }) => id),
      `seed ${seed}`,
    ).toEqual([]);
  }
});
