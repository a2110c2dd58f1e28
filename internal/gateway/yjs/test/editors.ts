/** Holds the Y.Docs of handover_property_test.go. Each line of the input is a request, and gets one line of output. */
import { createInterface } from "node:readline";
import * as prng from "lib0/prng";
import * as Y from "yjs";

interface Request {
  operation: keyof typeof operations;
  editor: number;
  /** The Yjs encodings of a request and of its response are in base64. */
  data: string[];
}

interface Change {
  update: Uint8Array;
  /** The state vector that its author has sent on the change's connection. It is empty for an offline change. */
  claimed: Map<number, number>;
}

const random = prng.create(Number(process.argv[2]));
const docs = new Map<number, Y.Doc>();
const changes: Change[] = [];

function getDoc(editor: number): Y.Doc {
  const doc = docs.get(editor) ?? Object.assign(new Y.Doc(), { clientID: editor + 1 });
  docs.set(editor, doc);
  return doc;
}

function changeDoc(doc: Y.Doc): void {
  const text = doc.getText("text");
  const ownMap = doc.getMap(`map of ${doc.clientID}`);
  const [ownKey] = ownMap.keys();
  switch (prng.int32(random, 0, 3)) {
    case 0:
      return text.insert(prng.int32(random, 0, text.length), prng.word(random, 1, 8));
    case 1:
      return void doc.getMap("shared").set("replaced", changes.length);
    default:
      // Such a deletion has no dependency on the author's other changes in its encoding.
      if (ownKey !== undefined) ownMap.delete(ownKey);
      else ownMap.set(String(changes.length), true);
  }
}

/** Returns what an editor would have seen after the first wrong edit of a document, or nothing. */
function findViolation(edits: Uint8Array[]): string | undefined {
  const doc = new Y.Doc();
  for (const [index, edit] of edits.entries()) {
    Y.applyUpdate(doc, edit);
    if (doc.store.pendingStructs ?? doc.store.pendingDs) return `edit ${index} is applied in part`;
    const snapshot = Y.snapshot(doc);
    for (const { update, claimed } of changes) {
      const lacksBase = [...claimed].some(
        ([client, clock]) => Y.getState(doc.store, client) < clock,
      );
      if (lacksBase && Y.snapshotContainsUpdate(snapshot, update)) {
        return `edit ${index} overtakes an offline change`;
      }
    }
  }
  return undefined;
}

function mergeUpdates(updates: Uint8Array[]): Y.Doc {
  const doc = new Y.Doc();
  for (const update of updates) Y.applyUpdate(doc, update);
  return doc;
}

const operations = {
  change(doc: Y.Doc, [claimed]: Uint8Array[]): Uint8Array[] {
    doc.once("update", (update: Uint8Array) =>
      changes.push({ update, claimed: Y.decodeStateVector(claimed!) }),
    );
    changeDoc(doc);
    return [changes.at(-1)!.update];
  },
  apply(doc: Y.Doc, [update]: Uint8Array[]): Uint8Array[] {
    Y.applyUpdate(doc, update!);
    return [];
  },
  encodeVector: (doc: Y.Doc): Uint8Array[] => [Y.encodeStateVector(doc)],
  encodeDifference: (doc: Y.Doc, [vector]: Uint8Array[]): Uint8Array[] => [
    Y.encodeStateAsUpdate(doc, vector),
  ],
  /** This and the next operation return a message for each violation. */
  checkOrder(_: Y.Doc, edits: Uint8Array[]): Uint8Array[] {
    const violation = findViolation(edits);
    return violation === undefined ? [] : [Buffer.from(violation)];
  },
  checkContent(_: Y.Doc, edits: Uint8Array[]): Uint8Array[] {
    const stored = Y.snapshot(mergeUpdates(edits));
    return changes.flatMap(({ update }, index) =>
      Y.snapshotContainsUpdate(stored, update) ? [] : [Buffer.from(`change ${index} is missing`)],
    );
  },
};

for await (const line of createInterface({ input: process.stdin })) {
  const { operation, editor, data } = JSON.parse(line) as Request;
  const inputs = data.map((text) => new Uint8Array(Buffer.from(text, "base64")));
  const outputs = operations[operation](getDoc(editor), inputs);
  console.log(JSON.stringify(outputs.map((output) => Buffer.from(output).toString("base64"))));
}
