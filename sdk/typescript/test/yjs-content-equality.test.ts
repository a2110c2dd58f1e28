/** Content that changes in an encoding is no ID conflict, and different content is one. */
import { expect, test } from "vitest";
import * as Y from "yjs";
import { ConflictDetector } from "../src/yjs/conflicts.ts";
import { parseUpdate } from "../src/yjs/updates.ts";

type Write<Value> = (doc: Y.Doc, value: Value) => unknown;

const NAME_WRITES: Record<string, Write<string>> = {
  "map key": (doc, name) => doc.getMap().set(name, 1),
  "root name": (doc, name) => doc.getText(name).insert(0, "a"),
  "node name": (doc, name) => doc.getXmlFragment().push([new Y.XmlElement(name)]),
  "XML attribute": (doc, name) => doc.getXmlElement().setAttribute(name, "a"),
  "format key": (doc, name) => doc.getText().insert(0, "a", { [name]: 1 }),
  "object key": (doc, name) => doc.getArray().push([{ [name]: 1 }]),
  "subdocument guid": (doc, guid) => doc.getArray().push([new Y.Doc({ guid })]),
};
const JSON_WRITES: Record<string, Write<unknown>> = {
  embed: (doc, value) => doc.getText().insertEmbed(0, { value }),
  "format value": (doc, value) => doc.getText().insert(0, "a", { key: { value } }),
};
const ANY_WRITES: Record<string, Write<unknown>> = {
  "map value": (doc, value) => doc.getMap().set("key", [value]),
  "subdocument meta": (doc, value) =>
    doc.getArray().push([new Y.Doc({ guid: "a", meta: [value] })]),
};

// The values of a group are equal, and differ from those of every other group.
const NAME_GROUPS = [[7, "7"], ["a\ud83d", "a\ufffd"], ["😀"], ["😁"], ["\ufeff7"]];
const COMMON_GROUPS = [
  [
    { a: 1, b: { c: 2, d: 3 } },
    { b: { d: 3, c: 2 }, a: 1 },
  ],
  [0, -0],
  ...[{ a: 1 }, { b: 1 }, { 0: 1 }, [1], [1, 2], [2, 1], [], "0", "😀", "😁"].map((value) => [
    value,
  ]),
];
const JSON_GROUPS = [
  ...COMMON_GROUPS,
  [null, NaN],
  [{}, { a: undefined }],
  [new Date(0), new Date(0).toJSON()],
];
const ANY_GROUPS = [
  ...COMMON_GROUPS,
  [5, 5n],
  [{}, new Date(0), JSON.parse('{"__proto__":{"a":1}}') as unknown],
  [{ "\ud83d": 1, "\ud83e": 2 }, { "\ufffd": 2 }],
  ...[null, undefined, NaN, Uint8Array.of(1), Uint8Array.of(2), 2n ** 60n, 2n ** 60n + 1n].map(
    (value) => [value],
  ),
];

function testGroups<Value>(writes: Record<string, Write<Value>>, groups: unknown[][]): void {
  test.each(Object.entries(writes))("only a different %s is a conflict", (_, write) => {
    const createDoc = (value: unknown) => {
      const doc = new Y.Doc();
      doc.clientID = 1;
      write(doc, value as Value);
      return doc;
    };
    const entries = groups.flatMap((group) =>
      group.map((value) => ({ group, value, doc: createDoc(value) })),
    );
    for (const local of entries) {
      for (const remote of entries) {
        const update = parseUpdate(Y.encodeStateAsUpdate(remote.doc))!;
        const conflict = new ConflictDetector(local.doc, "id").findConflict(update);
        const values = [local.value, remote.value];
        expect([values, !!conflict]).toEqual([values, local.group !== remote.group]);
      }
    }
  });
}

testGroups(NAME_WRITES, NAME_GROUPS);
testGroups(JSON_WRITES, JSON_GROUPS);
testGroups(ANY_WRITES, ANY_GROUPS);

test.each([
  ["vote 👍", "vote 👎", true],
  ["😀", "\u{1f200}", true],
  ["\ufffd\ufffd👍", "😀👎", true],
  ["a", "\ufffd", true],
  ["😀👍", "\ufffd\ufffd👍", false],
  ["😀\ufffd\ufffd", "\ufffd\ufffd👍", false],
  ["a😀", "a\ud83d", false],
  ["\ude00a", "\ufffda", false],
])("the texts %j and %j under one ID conflict: %s", (first, second, expected) => {
  const docs = [first, second].map((text) => {
    const doc = new Y.Doc();
    doc.clientID = 1;
    doc.getText().insert(0, text);
    return doc;
  });
  for (const [index, doc] of docs.entries()) {
    const update = parseUpdate(Y.encodeStateAsUpdate(docs[1 - index]!))!;
    expect(!!new ConflictDetector(doc, "id").findConflict(update)).toBe(expected);
  }
});
