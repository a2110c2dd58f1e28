/** The node predicts whether Yjs applies all of an update. YJS_SEED_COUNT runs more seeds. */
import * as prng from "lib0/prng";
import { expect, test } from "vitest";
import * as Y from "yjs";
import { runDriver } from "./driver.ts";
import { generateUpdates } from "./workload.ts";

const SEED_COUNT = 2 * Number(process.env.YJS_SEED_COUNT ?? 40);

/** Returns a history in which some updates arrive late. */
function generateDelayedUpdates(random: prng.PRNG): Uint8Array[] {
  const getDelay = () => (prng.int32(random, 0, 5) === 0 ? prng.int32(random, 1, 15) : 0);
  return generateUpdates(random, 40)
    .map((update, index) => ({ update, arrival: index + getDelay() }))
    .sort((a, b) => a.arrival - b.arrival)
    .map(({ update }) => update);
}

function isLastUpdateApplied(updates: Uint8Array[]): boolean {
  const doc = new Y.Doc({ gc: false });
  Y.applyUpdate(doc, Y.mergeUpdates(updates));
  const { structs, ds } = Y.decodeUpdate(updates.at(-1)!);
  return (
    structs.every(({ id, length }) => id.clock + length <= Y.getState(doc.store, id.client)) &&
    [...ds.clients].every(([client, ranges]) =>
      ranges.every(({ clock, len }) => clock + len <= Y.getState(doc.store, client)),
    )
  );
}

test("an update has its dependencies exactly if Yjs keeps none of it pending", () => {
  const scenarios = Array.from({ length: SEED_COUNT }, (_, index) => ({
    updates: generateDelayedUpdates(prng.create(index + 1)),
    stateVector: Uint8Array.of(0),
    batchSize: 1 + (index % 30),
    keepsDeleted: true,
  }));
  const answers = runDriver(scenarios).map(({ hasDependencies }) => hasDependencies);
  expect(new Set(answers.flat())).toEqual(new Set([false, true]));
  for (const [index, { updates }] of scenarios.entries()) {
    const expected = updates.map((_, last) => isLastUpdateApplied(updates.slice(0, last + 1)));
    expect(answers[index], `seed ${index + 1}`).toEqual(expected);
  }
});
