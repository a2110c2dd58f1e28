import { expect, test } from "vitest";
import { createClient, selectSite, useCluster } from "./fixtures.ts";

const getCluster = useCluster();

test("lists documents in pages, and watches their changes from a cursor", async () => {
  const client = createClient({ sites: selectSite(getCluster()) });
  for (const id of ["listed/b", "listed/a", "listed-too/a"]) await client.create(id);
  const first = await client.list("listed", { limit: 1 });
  expect(first).toMatchObject({ documents: [{ id: "listed/a", seq: 0 }], more: true });
  const last = await client.list("listed", { after: "listed/a" });
  expect(last).toMatchObject({ documents: [{ id: "listed/b" }], more: false });

  const { changes, cursor } = await client.readChanges("listed");
  expect(changes.map(({ id }) => id).sort()).toEqual(["listed/a", "listed/b"]);
  const controller = new AbortController();
  const pages = client.watchChanges("listed", { cursor, signal: controller.signal });
  const nextPage = pages.next();
  await client.delete("listed/a");
  expect((await nextPage).value).toMatchObject({ changes: [{ id: "listed/a", deleted: true }] });
  controller.abort(new Error("stopped"));
  await expect(pages.next()).rejects.toThrow("stopped");

  await expect(client.readChanges("other", { cursor })).rejects.toMatchObject({
    code: "invalid_cursor",
  });
  await expect(client.list("listed", { limit: 0 })).rejects.toMatchObject({
    code: "invalid_request",
  });
});
