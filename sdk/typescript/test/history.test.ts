import * as prng from "lib0/prng";
import { expect, test } from "vitest";
import * as Y from "yjs";
import { computeRevert } from "../src/yjs/revert.ts";
import { useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const getCluster = useCluster();
const { getDocumentId, createAdminClient, openEditor, readStoredText } = useYjsDocument(getCluster);

test("reads, lists and copies a version that a compaction has replaced", async () => {
  const [client, documentId] = [createAdminClient(), getDocumentId()];
  expect(await client.updateYDoc(documentId, (doc) => doc.getText().insert(0, "draft"))).toBe(1);
  const atTime = new Date((await client.read(documentId)).edits[0]!.timeMs);
  expect(await client.updateYDoc(documentId, (doc) => doc.getText().delete(0, 5))).toBe(2);
  expect(await client.updateYDoc(documentId, () => {})).toBe(2);
  await client.compactYjsDocument(documentId);

  const readText = async (id: string, options = {}) =>
    (await client.readYDoc(id, options)).getText().toJSON();
  expect(await readText(documentId)).toBe("");
  expect(await readText(documentId, { atSeq: 1 })).toBe("draft");
  expect(await readText(documentId, { atTime })).toBe("draft");
  expect((await client.listVersions(documentId)).versions[0]?.seq).toBe(2);
  const copyId = `${documentId}/copy`;
  expect(await client.copy(documentId, copyId, { atSeq: 1 })).toBe(true);
  expect(await readText(copyId)).toBe("draft");
  await expect(client.copy(documentId, copyId)).rejects.toMatchObject({ code: "already_exists" });
  await expect(readText(documentId, { atTime: new Date(NaN) })).rejects.toMatchObject({
    code: "invalid_request",
  });
});

test("a restored version reaches an open editor, and keeps what that types meanwhile", async () => {
  const [first, second] = [openEditor("paris"), openEditor("frankfurt")];
  first.text.insert(0, "valuable text");
  await first.provider.waitSaved();
  const { seq } = await first.client.read(getDocumentId());
  first.text.delete(0, first.text.length);
  first.text.insert(0, "mistake");
  await expect.poll(() => second.text.toJSON()).toBe("mistake");
  await first.client.compactYjsDocument(getDocumentId());

  second.provider.disconnect();
  second.text.insert(7, "!");
  await first.provider.restoreVersion(seq);
  expect(await readStoredText()).toBe("valuable text");
  second.provider.connect();
  await expect.poll(() => first.text.toJSON()).toContain("!");
  await expect.poll(() => second.text.toJSON()).toBe(first.text.toJSON());
  expect(first.text.toJSON().replace("!", "")).toBe("valuable text");
});

function changeRandomly(doc: Y.Doc, random: prng.PRNG): void {
  const drawIndex = (length: number) => prng.int32(random, 0, length);
  const changeText = (text: Y.Text) => {
    const index = drawIndex(text.length);
    const length = drawIndex(text.length - index);
    prng.oneOf(random, [
      () => text.insert(index, prng.word(random, 1, 5)),
      () => text.delete(index, length),
      () => text.format(index, length, { bold: prng.oneOf(random, [true, null]) }),
    ])();
  };
  const [map, fragment, key] = [doc.getMap("map"), doc.getXmlFragment("xml"), `${drawIndex(2)}`];
  const [nested, paragraph] = [map.get(key), fragment.toArray()[drawIndex(fragment.length)]];
  prng.oneOf(random, [
    () => changeText(doc.getText()),
    () => map.set(key, prng.bool(random) ? new Y.Map([["a", 0]]) : drawIndex(9)),
    () => (nested instanceof Y.Map ? nested.set("a", drawIndex(9)) : map.delete(key)),
    () => {
      const added = new Y.XmlElement("p");
      added.insert(0, [new Y.XmlText("new")]);
      fragment.insert(drawIndex(fragment.length), [added]);
    },
    () => paragraph instanceof Y.XmlElement && paragraph.setAttribute("level", `${drawIndex(3)}`),
    () => paragraph instanceof Y.XmlElement && changeText(paragraph.firstChild as Y.XmlText),
    () => fragment.length > 0 && fragment.delete(drawIndex(fragment.length - 1)),
  ])();
}

function describeContent(doc: Y.Doc): unknown {
  const characters = (text: Y.Text) =>
    (text.toDelta() as { insert: string; attributes?: object }[]).flatMap(
      ({ insert, attributes }) => Array.from(insert, (character) => [character, attributes]),
    );
  const paragraphs = doc.getXmlFragment("xml").toArray() as Y.XmlElement[];
  return [
    characters(doc.getText()),
    doc.getMap("map").toJSON(),
    paragraphs.map((item) => [item.getAttributes(), characters(item.firstChild as Y.XmlText)]),
  ];
}

test("a revert restores text, formats, maps and nested types, also after earlier reverts", () => {
  for (let seed = 1; seed <= 300; seed++) {
    const [random, doc] = [prng.create(seed), new Y.Doc()];
    const versions: { state: Uint8Array; content: unknown }[] = [];
    for (let step = 1; step <= 60; step++) {
      changeRandomly(doc, random);
      versions.push({ state: Y.encodeStateAsUpdate(doc), content: describeContent(doc) });
      if (step % 20 > 0) continue;
      const { state, content } = prng.oneOf(random, versions);
      const earlier = new Y.Doc({ gc: false });
      Y.applyUpdate(earlier, state);
      const update = computeRevert(earlier, doc);
      if (update) Y.applyUpdate(doc, update);
      expect(describeContent(doc), `seed ${seed}, step ${step}`).toEqual(content);
    }
  }
});
