import fc from "fast-check";
import { expect, test } from "vitest";
import * as Y from "yjs";
import { countSelfContained, omitDeletedContent } from "../src/update-rewriter.ts";
import { captureTransaction } from "./yjs-store.ts";

type Operation = (doc: Y.Doc, value: string, choose: (limit: number) => number) => void;

const deleteRange = (type: Y.Text | Y.Array<unknown>, choose: (limit: number) => number) => {
  const start = choose(type.length + 1);
  type.delete(start, choose(type.length - start + 1));
};

const OPERATIONS: Operation[] = [
  (doc, _, choose) => doc.getText("text").insert(choose(doc.getText("text").length + 1), "abcd"),
  (doc, _, choose) =>
    doc
      .getText("text")
      .format(0, choose(doc.getText("text").length + 1), { bold: choose(2) || null }),
  (doc, _, choose) => deleteRange(doc.getText("text"), choose),
  (doc, value, choose) =>
    doc
      .getArray("list")
      .insert(choose(doc.getArray("list").length + 1), [`${value}a`, `${value}b`, `${value}c`]),
  (doc, value) => doc.getArray("list").push([new Y.Map([["key", value]])]),
  (doc, _, choose) => deleteRange(doc.getArray("list"), choose),
  (doc, value, choose) => doc.getMap("map").set(String(choose(2)), value),
];

const describeDoc = (doc: Y.Doc) =>
  JSON.stringify([
    doc.getText("text").toDelta(),
    doc.getArray("list"),
    doc.getMap("map").get("0"),
    doc.getMap("map").get("1"),
  ]);

test("updates without their deleted content have the same effect", () => {
  const steps = fc.array(fc.tuple(fc.constantFrom(...OPERATIONS), fc.nat(1000)), {
    maxLength: 30,
    size: "max",
  });
  const property = fc.property(steps, fc.nat(10), (steps, storedCount) => {
    const [author, reader] = [new Y.Doc(), new Y.Doc()];
    const updates: Uint8Array[] = [];
    author.on("update", (update) => updates.push(update));
    steps.forEach(([operation, seed], index) =>
      operation(author, `<${index}>`, (limit) => seed % limit),
    );
    const rewritten = omitDeletedContent(Y, updates.slice(storedCount));
    for (const update of [...updates.slice(0, storedCount), ...rewritten])
      Y.applyUpdate(reader, update);
    expect(describeDoc(reader)).toBe(describeDoc(author));
    expect(Y.equalSnapshots(Y.snapshot(reader), Y.snapshot(author))).toBe(true);
    for (const value of Buffer.concat(rewritten).toString().match(/<\d+>/g) ?? []) {
      expect(describeDoc(author)).toContain(value);
    }
  });
  fc.assert(property, { seed: 1, numRuns: 500 });
});

test("an update that deletes earlier content is not self-contained", () => {
  const doc = new Y.Doc();
  const text = doc.getText();
  text.insert(0, "saved");
  const changes = [
    () => text.insert(0, "ab"),
    () => text.delete(0, 1),
    () => text.delete(0, 2),
    () => text.insert(0, "c"),
  ];
  const updates = changes.map((change) => captureTransaction(doc, change));
  expect([doc.clientID, undefined].map((client) => countSelfContained(Y, updates, client))).toEqual(
    [2, 1],
  );
});
