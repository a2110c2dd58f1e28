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
  expect([status, Buffer.from(snapshot!.data).toString()]).toEqual([200, "corrected"]);
});

test("a retry does not overwrite a snapshot that has followed its applied attempt", async () => {
  const client = createClient({ sites: selectSite(getCluster()) });
  await client.open("retried").append(Buffer.from("edit"));
  const originalFetch = fetch;
  const fetchSpy = vi.spyOn(globalThis, "fetch").mockImplementationOnce(async (url, options) => {
    await originalFetch(url, options);
    await client.writeSnapshot("retried", 1, Buffer.from("corrected"));
    throw new TypeError("injected");
  });
  onTestFinished(() => fetchSpy.mockRestore());
  await client.writeSnapshot("retried", 1, Buffer.from("first"));
  expect(Buffer.from((await client.read("retried")).snapshot!.data).toString()).toBe("corrected");
});

test("concurrent snapshots of one document all succeed", async () => {
  const client = createClient({ sites: selectSite(getCluster()) });
  await client.open("shared").append(Buffer.from("edit"));
  const writeSnapshot = () => client.writeSnapshot("shared", 1, Buffer.from("snapshot"));
  await expect(Promise.all(Array.from({ length: 5 }, writeSnapshot))).resolves.toHaveLength(5);
});

test("a copy of a refused snapshot's request has no effect", async () => {
  const client = createClient({ sites: selectSite(getCluster()) });
  const session = client.open("refused");
  await session.append(Buffer.from("a"));
  const fetchSpy = vi.spyOn(globalThis, "fetch");
  onTestFinished(() => fetchSpy.mockRestore());
  const result = client.writeSnapshot("refused", 2, Buffer.from("early"));
  await expect(result).rejects.toMatchObject({
    code: "snapshot_beyond_end",
    isOutcomeUnknown: false,
  });
  const [url] = fetchSpy.mock.calls.find(([, options]) => options?.method === "PUT")!;
  await session.append(Buffer.from("b"));
  expect((await fetch(url, { method: "PUT", body: Buffer.from("early") })).status).toBe(503);
  expect((await client.read("refused")).snapshot).toBeUndefined();
});

test("only the retry of an attempt that may still take effect raises the fence count", async () => {
  const client = createClient({ sites: selectSite(getCluster()) });
  await client.open("periodic").append(Buffer.from("edit"));
  const writeSnapshot = () => client.writeSnapshot("periodic", 1, Buffer.from("snapshot"));
  await writeSnapshot();
  await Promise.all([writeSnapshot(), writeSnapshot()]);
  expect((await client.locate("periodic")).fenceCount).toBe(0);
  const fetchSpy = vi.spyOn(globalThis, "fetch").mockRejectedValueOnce(new TypeError("injected"));
  onTestFinished(() => fetchSpy.mockRestore());
  await writeSnapshot();
  expect((await client.locate("periodic")).fenceCount).toBe(1);
});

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
  test("the slower snapshot succeeds", () => expect(hasSucceeded).toBe(true));
});
