import { expect, onTestFinished, test, vi } from "vitest";
import { createClient, selectSite, useCluster } from "./fixtures.ts";

const getCluster = useCluster();

test("a copy of a snapshot's request that a browser has repeated cannot overwrite a later snapshot", async () => {
  const client = createClient({ sites: selectSite(getCluster()) });
  await client.open("notes").append(Buffer.from("edit"));
  const fetchSpy = vi.spyOn(globalThis, "fetch");
  onTestFinished(() => fetchSpy.mockRestore());
  await client.writeSnapshot("notes", 1, Buffer.from("first"));
  const [url] = fetchSpy.mock.calls.find(([, options]) => options?.method === "PUT")!;
  await client.writeSnapshot("notes", 1, Buffer.from("corrected"));
  const { status } = await fetch(url, { method: "PUT", body: Buffer.from("first") });
  const { snapshot } = await client.read("notes");
  expect([status, Buffer.from(snapshot!.data).toString()]).toEqual([503, "corrected"]);
});

test("concurrent snapshots of one document all succeed", async () => {
  const client = createClient({ sites: selectSite(getCluster()) });
  await client.open("shared").append(Buffer.from("edit"));
  const writeSnapshot = () => client.writeSnapshot("shared", 1, Buffer.from("snapshot"));
  await expect(Promise.all(Array.from({ length: 5 }, writeSnapshot))).resolves.toHaveLength(5);
});
