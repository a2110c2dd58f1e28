/** What a node stores of the state of a Y.Doc whose cache has lost an update. */
import * as prng from "lib0/prng";
import { expect, test } from "vitest";
import * as Y from "yjs";
import { runDriver } from "./driver.ts";

const SEED_COUNT = 300;

function loadDoc(updates: Uint8Array[]): Y.Doc {
  const doc = new Y.Doc();
  for (const update of updates) Y.applyUpdate(doc, update);
  return doc;
}

const getContent = (doc: Y.Doc) =>
  JSON.stringify(["list", "other"].map((name) => doc.getArray<unknown>(name)));

/** Replaces a range of the list, or of one of its nested lists. */
function replaceRange(doc: Y.Doc, random: prng.PRNG, maxDeletedCount: number): void {
  let list = doc.getArray<unknown>("list");
  const nested = list.toArray().filter((element) => element instanceof Y.Array);
  if (nested.length > 0 && prng.bool(random)) list = prng.oneOf(random, nested);
  const index = prng.int32(random, 0, list.length);
  const createElement = () =>
    prng.oneOf(random, [
      () => prng.word(random),
      () => Y.Array.from([prng.word(random), prng.word(random)]),
      () => new Y.Map([["key", prng.word(random)]]),
    ])();
  doc.transact(() => {
    list.delete(index, prng.int32(random, 0, Math.min(maxDeletedCount, list.length - index)));
    list.insert(index, [createElement(), createElement()]);
  });
}

test("a replacement behind a gap deletes nothing, and a change elsewhere is stored", () => {
  const scenarios = Array.from({ length: SEED_COUNT }, (_, seed) => {
    const [random, author] = [prng.create(seed), new Y.Doc()];
    const updates: Uint8Array[] = [];
    author.on("update", (update: Uint8Array) => updates.push(update));
    author.getArray("other").push(["deleted offline", "kept"]);
    for (let count = 0; count < 20; count++) {
      author.clientID = prng.int32(random, 1, 4);
      replaceRange(author, random, 2);
    }
    const saved = Y.encodeStateAsUpdate(author);
    // The undo history keeps the deleted content in the author's state.
    new Y.UndoManager(author.getArray("other"));
    author.getArray("other").push(["secret", "typed offline"]);
    author.getArray("other").delete(2);
    author.getArray("other").delete(0);
    const expected = getContent(author);
    const offline = Y.encodeStateAsUpdate(author);
    author.getText("paste").insert(0, "too large for the cache");
    replaceRange(author, random, 10);
    const state = Y.mergeUpdates([offline, updates.at(-1)!]);
    return { updates: [saved, state], stateVector: Uint8Array.of(0), batchSize: 1, expected };
  });
  const results = runDriver(scenarios.map((scenario) => ({ ...scenario, expected: undefined })));
  for (const [seed, { accepted }] of results.entries()) {
    expect(getContent(loadDoc(accepted)), `seed ${seed}`).toBe(scenarios[seed]!.expected);
    expect(Buffer.from(accepted[1]!).includes("secret"), `seed ${seed}`).toBe(false);
  }
});
