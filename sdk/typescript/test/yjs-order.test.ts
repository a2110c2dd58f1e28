/** No change of a provider overtakes an earlier one, or is sent in part. */
import { expect, test } from "vitest";
import * as Y from "yjs";
import { useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const getCluster = useCluster();
const { openEditor } = useYjsDocument(getCluster);

/** Returns a list that receives each state of the array "list" in a new viewer. */
async function watchList(): Promise<unknown[]> {
  const { provider, doc } = openEditor("london", undefined, { readOnly: true });
  await provider.waitSynced();
  const states: unknown[] = [];
  doc.getArray("list").observeDeep(() => states.push(doc.getArray("list").toJSON()));
  return states;
}

test("a deletion waits behind a refused insertion", async () => {
  const { provider, doc } = openEditor();
  const list = doc.getArray("list");
  list.push(["old"]);
  await provider.waitSaved();
  const states = await watchList();
  doc.getMap("map").set("nested", JSON.parse("[".repeat(600) + "]".repeat(600)));
  list.push(["new"]);
  await expect.poll(() => provider.state.refusal).toBeDefined();
  const { refusal } = provider.state;
  list.delete(0);
  await expect.poll(() => provider.state.refusal).not.toBe(refusal);
  doc.getMap("map").delete("nested");
  await provider.waitSaved();
  await expect.poll(() => states.at(-1)).toEqual(["new"]);
  expect(states).toEqual([["new"]]);
});

test("a change and the replacement that an observer makes in it are one edit", async () => {
  const { client, provider, doc } = openEditor();
  await provider.waitSynced();
  const states = await watchList();
  const [list, children] = [doc.getArray("list"), Y.Array.from(["draft"])];
  list.observe(() => {
    children.push(["final"]);
    children.delete(0);
  });
  list.push([children]);
  await provider.waitSaved();
  await expect.poll(() => states).toEqual([[["final"]]]);
  expect((await client.read(provider.session.documentId)).seq).toBe(1);
});
