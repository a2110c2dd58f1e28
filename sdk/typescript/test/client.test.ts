import { expect, test } from "vitest";
import { Backoff } from "../src/backoff.ts";
import { BivaneError, Client } from "../src/index.ts";
import { getFirstIntervalFraction } from "../src/nearer-site.ts";
import { selectNodeIndex } from "../src/node-index.ts";
import { Response } from "../src/protocol.ts";
import { SiteRanking } from "../src/sites.ts";
import { createClient } from "./fixtures.ts";
import { MockNode } from "./mock-node.ts";

const POSITION = {
  epoch: 1,
  historyId: 1,
  subject: "",
  owner: "paris",
  route: undefined,
  snapshot: undefined,
};
const EMPTY_RESPONSE = Response.decode(new Uint8Array());

test("reaches the nearest site from a distant seed by measurement, and closes its probes", async () => {
  const [seed, middle, opposite, nearest] = await Promise.all([
    MockNode.start("seed", 300),
    MockNode.start("middle", 150),
    MockNode.start("opposite", 450),
    MockNode.start("nearest", 0),
  ]);
  seed.sites = [seed.describeSite(), opposite.describeSite(150), middle.describeSite(150)];
  middle.sites = [middle.describeSite(), seed.describeSite(150), nearest.describeSite(150)];
  nearest.sites = [nearest.describeSite(), middle.describeSite(150)];

  // A stall of the test's process can end a search early, and the client then repeats it.
  const client = createClient({ urls: seed.describeSite().urls, returnIntervalMs: 500 });
  await expect.poll(() => client.endpoint?.site).toBe("nearest");
  await expect
    .poll(() => [seed, middle, opposite, nearest].map(({ server }) => server.clients.size))
    .toEqual([0, 0, 0, 1]);
});

test("moves from the seed to the node of the document that it edits", async () => {
  const nodes = await Promise.all([MockNode.start("paris"), MockNode.start("paris")]);
  const urls = nodes.flatMap((node) => node.describeSite().urls);
  for (const node of nodes) node.sites = [{ ...node.describeSite(), urls }];
  const index = selectNodeIndex("document", urls.length);

  const client = createClient({ urls: [urls[1 - index]!] });
  client.open("document");
  await expect.poll(() => nodes[index]!.opens).toMatchObject([{ documentId: "document" }]);
  expect(client.endpoint?.url).toBe(urls[index]);
});

test("leaves a site that is isolated from a document, and names it with the route token", async () => {
  const [isolated, healthy] = await Promise.all([
    MockNode.start("isolated"),
    MockNode.start("healthy"),
  ]);
  const stalled = new BivaneError("site_isolated", "no replica answers", { retryable: true });
  isolated.answerMessage = () => [{ routeToken: Buffer.from("route") }, { stalled }];
  healthy.answerMessage = () => [{ opened: { ...POSITION, seq: 0 } }];
  await createClient({ sites: [isolated.describeSite(), healthy.describeSite()] })
    .open("document")
    .waitSynced();
  expect(healthy.opens).toMatchObject([
    { suspectedSite: "isolated", routeToken: Buffer.from("route") },
  ]);
});

test("never delivers a page with a gap, and resumes before it", async () => {
  const node = await MockNode.start("paris");
  const createPage = (seq: number) => ({
    page: {
      ...POSITION,
      seq: 3,
      edits: [
        { seq, clientId: "other", clientSeq: seq, subject: "", timeMs: 0, data: new Uint8Array() },
      ],
    },
  });
  node.answerMessage = ({ open }) => [
    { opened: { ...POSITION, seq: 3 } },
    createPage((open?.after ?? 0) + 1),
    createPage(3),
  ];
  const session = createClient({ sites: [node.describeSite()] }).open("document");
  const seqs: number[] = [];
  session.on("page", ({ edits }) => seqs.push(...edits.map(({ seq }) => seq)));
  await session.waitSynced();
  expect(seqs).toEqual([1, 2, 3]);
  expect(node.opens.map(({ after }) => after)).toEqual([0, 1]);
});

test("ends a session that has more edits than its document, as after a restore", async () => {
  const node = await MockNode.start("paris");
  node.answerMessage = () => [{ opened: { ...POSITION, seq: 3 } }];
  const client = createClient({ sites: [node.describeSite()] });
  await expect(client.open("document", { after: 4 }).waitSynced()).rejects.toHaveProperty(
    "code",
    "history_lost",
  );
  await client.open("document", { after: 3 }).waitSynced();
  await client.open("document", { after: 4, skipHistory: true }).waitSynced();
});

test("readAll ends when the document becomes shorter, as after a revival", async () => {
  const node = await MockNode.start("paris");
  const edit = {
    seq: 1,
    clientId: "other",
    clientSeq: 1,
    subject: "",
    timeMs: 0,
    data: new Uint8Array(),
  };
  node.answerMessage = ({ request }) => {
    const content = request?.read?.after ? { seq: 1, edits: [] } : { seq: 3, edits: [edit] };
    return [{ response: { ...EMPTY_RESPONSE, page: { ...POSITION, ...content } } }];
  };
  const client = createClient({ sites: [node.describeSite()] });
  expect(await client.readAll("document")).toMatchObject({ seq: 1, edits: [{ seq: 1 }] });
});

test("a request does not wait for the retry hint of a node that the client has left", async () => {
  const [stopping, healthy] = await Promise.all([
    MockNode.start("stopping"),
    MockNode.start("healthy"),
  ]);
  const details = { retryable: true, retryAfterMs: 3_600_000 };
  stopping.answerMessage = () => [{ goAway: new BivaneError("shutting_down", "", details) }];
  healthy.answerMessage = () => [{ response: { ...EMPTY_RESPONSE, created: true } }];
  const client = createClient({ sites: [stopping.describeSite(), healthy.describeSite()] });
  expect(await client.create("document")).toBe(true);
});

test("create reports a document that its earlier attempt created", async () => {
  const node = await MockNode.start("london");
  const error = new BivaneError("unavailable", "", { retryable: true });
  const creationIds: (number | undefined)[] = [];
  node.answerMessage = ({ request }) => {
    const creationId = request?.create?.creationId;
    if (creationIds.push(creationId) === 1) return [{ response: { ...EMPTY_RESPONSE, error } }];
    const created = creationId !== undefined && creationId === creationIds[0];
    return [{ response: { ...EMPTY_RESPONSE, created } }];
  };
  const client = createClient({ sites: [node.describeSite()] });
  expect(await client.create("document")).toBe(true);
  expect(await client.create("document")).toBe(false);
});

test("creates a document with a generated ID", async () => {
  const node = await MockNode.start("london");
  node.answerMessage = ({ request }) => {
    const suffix = request?.create?.generatesId ? "GENERATED" : "";
    return [{ response: { ...EMPTY_RESPONSE, documentId: request?.documentId + suffix } }];
  };
  const client = createClient({ sites: [node.describeSite()] });
  expect(await client.createWithPrefix("")).toBe("GENERATED");
  expect(await client.createWithPrefix("team/")).toBe("team/GENERATED");
  const oversized = client.createWithPrefix("x".repeat(231));
  await expect(oversized).rejects.toHaveProperty("code", "invalid_document_id");
});

test("refuses a token or a site name that is too large to send", async () => {
  const oversized = "x".repeat(100_000);
  const session = createClient({ sites: [], getToken: () => oversized, subject: "" }).open(
    "document",
  );
  await expect(session.waitSynced()).rejects.toHaveProperty("code", "token_invalid");
  await expect(createClient({ sites: [] }).move("document", oversized)).rejects.toThrow(
    "site must be",
  );
});

test("close ends offline sessions and requests, and pending edits stay readable", async () => {
  const client = createClient({ sites: [] });
  const session = client.open("document");
  const operations = [
    session.append(Uint8Array.of(7)),
    session.waitSaved(),
    session.waitSynced(),
    client.read("document"),
  ];
  const results = Promise.allSettled(operations);
  client.close();
  expect(await results).toMatchObject(operations.map(() => ({ reason: { code: "closed" } })));
  expect(session.listPendingEdits()).toEqual([{ clientSeq: 1, data: Uint8Array.of(7) }]);
});

test("a signal aborts a request", async () => {
  const controller = new AbortController();
  const result = createClient({ sites: [] }).locate("document", controller);
  controller.abort(new Error("cancelled"));
  await expect(result).rejects.toThrow("cancelled");
});

test("getToken ends a session by throwing a terminal error", async () => {
  const getToken = () => Promise.reject(new BivaneError("permission_denied", "access was revoked"));
  await expect(
    createClient({ sites: [], getToken, subject: "" }).open("document").waitSynced(),
  ).rejects.toThrow("access was revoked");
});

test("every listener receives states in order when one of them submits an edit", () => {
  const session = createClient({ sites: [] }).open("document");
  const counts: number[] = [];
  session.on("state", ({ pendingCount }) => pendingCount === 1 && session.submit(Uint8Array.of()));
  session.on("state", ({ pendingCount }) => counts.push(pendingCount));
  session.submit(Uint8Array.of());
  expect(counts).toEqual([1, 2]);
});

test("names the cause of invalid input", () => {
  const client = createClient({ sites: [] });
  expect(() => new Client({})).toThrow("expected either urls");
  expect(() => new Client({ urls: ["localhost:7400"] })).toThrow(
    "expected an http or https base URL",
  );
  expect(() => client.setSites([{ name: "paris", urls: [] }])).toThrow('"paris" has no urls');
  expect(() => client.open("\ud800")).toThrow("documentId must be");
  expect(() => client.open("document", { after: -1 })).toThrow("after is -1");
  expect(() => client.open("document").submit("text" as never)).toThrow(
    "data must be a Uint8Array",
  );
  expect(() => client.open("document", { readOnly: true }).submit(Uint8Array.of())).toThrow(
    "readOnly",
  );
});

test("a failover tries another node and another failure domain first", () => {
  const ranking = new SiteRanking([]);
  ranking.sites = [
    { name: "a", failureDomain: "west", urls: ["a1", "a2"] },
    { name: "b", failureDomain: "west", urls: ["b1"] },
    { name: "c", failureDomain: "west", urls: ["c1"] },
    { name: "d", failureDomain: "east", urls: ["d1"] },
  ];
  ranking.recordFailure("a1", "connection_lost");
  expect(ranking.listUrls()).toEqual(["a2", "d1", "b1", "c1"]);
  ranking.recordFailure("a1", "site_isolated");
  expect(ranking.listUrls().slice(0, 3)).toEqual(["b1", "d1", "c1"]);
});

test("after a failure, only a client at a distant site returns early", () => {
  const ranking = new SiteRanking([]);
  const urls = ["a", "b", "c", "d", "e"];
  ranking.sites = urls.map((url) => ({ name: url, urls: [url] }));
  expect(urls.map((url) => getFirstIntervalFraction(ranking, url, true))).toEqual([
    1,
    1,
    1,
    1,
    1 / 8,
  ]);
});

test("backoff differs between clients, is capped, and respects the retry hint", () => {
  expect(new Set(Array.from({ length: 10 }, () => new Backoff().takeDelayMs())).size).toBe(10);
  const backoff = new Backoff();
  expect(Math.max(...Array.from({ length: 50 }, () => backoff.takeDelayMs()))).toBeLessThan(3000);
  expect(new Backoff().takeDelayMs(500)).toBeGreaterThanOrEqual(500);
});
