import { beforeEach, describe, expect, onTestFinished, test, vi } from "vitest";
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

// journal/bug-browser-repeats-snapshot.md
describe("another client writes a snapshot during each upload", () => {
  let hasSucceeded: boolean;
  beforeEach(async () => {
    const sites = selectSite(getCluster());
    const [slowClient, fastClient] = [createClient({ sites }), createClient({ sites })];
    const session = fastClient.open("busy");
    for (const edit of ["a", "b"]) await session.append(Buffer.from(edit));
    const [originalFetch, controller, statuses] = [fetch, new AbortController(), [] as number[]];
    const fetchSpy = vi.spyOn(globalThis, "fetch").mockImplementation(async (url, options) => {
      if (!new Request(url).url.includes("seq=2")) return originalFetch(url, options);
      await fastClient.writeSnapshot("busy", 1, Buffer.from("a"));
      const response = await originalFetch(url, options);
      if (statuses.push(response.status) === 4) controller.abort();
      return response;
    });
    const { signal } = controller;
    await Promise.allSettled([slowClient.writeSnapshot("busy", 2, Buffer.from("ab"), { signal })]);
    fetchSpy.mockRestore();
    expect([200, 503]).toContain(statuses.at(-1));
    hasSucceeded = statuses.includes(200);
  });
  test.fails("the slower snapshot succeeds", () => expect(hasSucceeded).toBe(true));
});
