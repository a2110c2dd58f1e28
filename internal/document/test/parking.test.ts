/** An owner refuses, parks and releases exactly what Yjs would keep pending. YJS_SEED_COUNT runs more seeds. */
import * as prng from "lib0/prng";
import { expect, test } from "vitest";
import * as Y from "yjs";
import { runGoProgram } from "../../format/yjs/test/driver.ts";
import { generateUpdates } from "../../format/yjs/test/workload.ts";

const SEED_COUNT = Number(process.env.YJS_SEED_COUNT ?? 40);

/** See driver/main.go. */
interface Step {
  update: Uint8Array;
  parks: boolean;
  isFinalized: boolean;
  keptCount?: number;
  compacts?: boolean;
  checkpoints?: boolean;
  restores?: boolean;
}

interface Outcome {
  isRefused: boolean;
  appended: number[];
  parked: number[];
}

/** Returns a history in which some updates are late or merged. A last step supplies all insertions. */
function generateSteps(random: prng.PRNG): Step[] {
  const drawOneIn = (count: number) => prng.int32(random, 1, count) === 1;
  const history = generateUpdates(random, 40);
  const updates = history
    .map((update, index) => ({
      update: drawOneIn(3) ? Y.mergeUpdates([update, prng.oneOf(random, history)]) : update,
      arrival: index + (drawOneIn(4) ? prng.int32(random, 1, 15) : 0),
    }))
    .sort((a, b) => a.arrival - b.arrival);
  const unfinalizedCount = prng.bool(random) ? 0 : prng.int32(random, 1, 20);
  const steps = updates.map(({ update }, index) => ({
    update,
    isFinalized: index >= unfinalizedCount,
    parks: index >= unfinalizedCount && prng.bool(random),
    ...(drawOneIn(4) && { keptCount: prng.int32(random, 0, 2) }),
    compacts: drawOneIn(8),
    checkpoints: drawOneIn(4),
    restores: drawOneIn(20),
  }));
  return [...steps, { update: Y.mergeUpdates(history), parks: false, isFinalized: true }];
}

/** Returns whether Yjs applies the element with an ID, once it has `updates`. */
function loadUpdates(updates: Uint8Array[]): (id: Y.ID) => boolean {
  const doc = new Y.Doc({ gc: false });
  Y.applyUpdate(doc, Y.mergeUpdates(updates));
  return ({ client, clock }) => clock < Y.getState(doc.store, client);
}

function listIds(client: number, firstClock: number, length: number): Y.ID[] {
  return Array.from({ length }, (_, offset) => Y.createID(client, firstClock + offset));
}

function listInserted(update: Uint8Array): Y.ID[] {
  return Y.decodeUpdate(update)
    .structs.filter((struct) => !(struct instanceof Y.Skip))
    .flatMap(({ id, length }) => listIds(id.client, id.clock, length));
}

function listDeleted(update: Uint8Array): Y.ID[] {
  return [...Y.decodeUpdate(update).ds.clients].flatMap(([client, ranges]) =>
    ranges.flatMap(({ clock, len }) => listIds(client, clock, len)),
  );
}

function hasDependencies(stored: Uint8Array[], update: Uint8Array): boolean {
  return [...listInserted(update), ...listDeleted(update)].every(loadUpdates([...stored, update]));
}

function lacksBase(stored: Uint8Array[], update: Uint8Array): boolean {
  const isApplied = loadUpdates([...stored, update]);
  const [known, inserted] = [stored.flatMap(listInserted), listInserted(update)];
  const isFirstState = known.length === 0 && inserted.some(isApplied);
  const isNewAndPending = (id: Y.ID) =>
    !isApplied(id) && !known.some((other) => Y.compareIDs(id, other));
  return listDeleted(update).length > 0 && !isFirstState && inserted.some(isNewAndPending);
}

test("a document stores no replacement without its base, and parks an update exactly until it has its dependencies", () => {
  const scenarios = Array.from({ length: SEED_COUNT }, (_, index) =>
    generateSteps(prng.create(index + 1)),
  );
  const results = runGoProgram(import.meta.dirname, scenarios) as Outcome[][];
  const counts = { refused: 0, released: 0 };
  for (const [scenarioIndex, steps] of scenarios.entries()) {
    const stored: Uint8Array[] = [];
    let waiting: number[] = [];
    for (const [index, { update, parks, isFinalized }] of steps.entries()) {
      const label = `seed ${scenarioIndex + 1}, step ${index}`;
      const { isRefused, appended, parked } = results[scenarioIndex]![index]!;
      expect(isRefused, label).toBe(isFinalized && !parks && lacksBase(stored, update));
      const accepted = isRefused ? waiting : [...waiting, index];
      expect([...appended, ...parked].sort(), label).toEqual(accepted.sort());
      stored.push(...appended.map((stepIndex) => steps[stepIndex]!.update));
      for (const stepIndex of [...appended, ...parked]) {
        const step = steps[stepIndex]!;
        const isComplete = !step.parks || hasDependencies(stored, step.update);
        expect(isComplete, `${label}, update ${stepIndex}`).toBe(appended.includes(stepIndex));
      }
      counts.refused += Number(isRefused);
      counts.released += appended.filter((stepIndex) => stepIndex !== index).length;
      waiting = parked;
    }
    expect(waiting).toEqual([]);
  }
  expect(Math.min(counts.refused, counts.released)).toBeGreaterThan(SEED_COUNT / 2);
});
