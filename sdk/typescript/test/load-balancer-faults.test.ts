/** What deploy/nginx.conf does with an HTTP request when a node fails. The nodes are mocks. */
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import { request as createRequest } from "node:https";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { describe, expect, onTestFinished, test } from "vitest";
import { startNginx } from "../../../web/testing/nginx.ts";

const DOCUMENT_PATH = "/v1/docs/a%2F%2F..%2Fb";
const SNAPSHOT_PATH = `${DOCUMENT_PATH}/snapshot?seq=1&fence_count=0&is_retry=false`;
const RETRY_PATH = SNAPSHOT_PATH.replace("false", "true");
/** Exceeds the short timeouts of deploy/nginx.conf. */
const DELAY_MS = 10_000;
/** The TypeScript library's default. */
const REQUEST_TIMEOUT_MS = 30_000;
const WRITES = [
  { method: "PUT", path: SNAPSHOT_PATH, body: "snapshot" },
  { method: "PUT", path: RETRY_PATH, body: "snapshot" },
  { method: "PUT", path: DOCUMENT_PATH, body: "" },
  { method: "DELETE", path: DOCUMENT_PATH, body: "" },
  { method: "POST", path: `${DOCUMENT_PATH}/edits`, body: "x".repeat(2_000_000) },
  { method: "PATCH", path: "/yjs/a//../b", body: "update" },
];

type Fault = "refuse" | "reset" | "hang" | "delay";

/** Starts nginx and three nodes. `fault` applies to the node that round robin selects first. */
async function startSite(fault?: Fault) {
  const received: { method?: string; path?: string; body: string }[] = [];
  const serveRequest = async (
    request: IncomingMessage,
    response: ServerResponse,
    fault?: Fault,
  ) => {
    if (fault === "hang") return;
    received.push({ method: request.method, path: request.url, body: await text(request) });
    if (fault === "delay") await sleep(DELAY_MS);
    if (fault === "reset") request.socket.resetAndDestroy();
    else response.end();
  };
  const servers = [fault, undefined, undefined].map((fault) =>
    createServer((request, response) => void serveRequest(request, response, fault)),
  );
  await Promise.all(servers.map((server) => once(server.listen(0, "127.0.0.1"), "listening")));
  const directory = await mkdtemp(join(tmpdir(), "bivane-nginx-"));
  onTestFinished(async () => {
    for (const server of servers) server.close().closeAllConnections();
    await rm(directory, { recursive: true, force: true });
  });
  const { url, certificatePath } = await startNginx(
    directory,
    servers.map((server) => `http://127.0.0.1:${(server.address() as AddressInfo).port}`),
  );
  if (fault === "refuse") await once(servers[0]!.close(), "close");
  const ca = await readFile(certificatePath);

  /** Resolves with the status, or with the name of the error. The last byte of `body` is sent after `delayMs`. */
  const sendRequest = (method: string, path: string, body = "", delayMs = 0) =>
    new Promise<number | string | undefined>((resolve) => {
      const headers = { "Content-Length": body.length };
      const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
      const request = createRequest(url, { method, path, headers, ca, signal });
      request.on("response", (response) => resolve(response.resume().statusCode));
      request.on("error", (error) => resolve(error.name));
      // nginx can resend only a body that arrived with its headers.
      if (delayMs === 0) return void request.end(body);
      request.write(body.slice(0, -1));
      setTimeout(() => request.end(body.slice(-1)), delayMs);
    });
  return { received, sendRequest };
}

describe.each(WRITES)("$method $path", ({ method, path, body }) => {
  test("is not repeated after a node has received it", async () => {
    const site = await startSite("reset");
    expect(await site.sendRequest(method, path, body)).toBe(502);
    expect(site.received).toEqual([{ method, path, body }]);
  });

  test("fails over after a refused connection", async () => {
    const site = await startSite("refuse");
    expect(await site.sendRequest(method, path, body)).toBe(200);
    expect(site.received).toEqual([{ method, path, body }]);
  });
});

test.each(["GET", "HEAD", "OPTIONS"])("%s is repeated after a reset", async (method) => {
  const site = await startSite("reset");
  expect(await site.sendRequest(method, DOCUMENT_PATH)).toBe(200);
  expect(site.received).toMatchObject([{ method }, { method }]);
});

test("a large snapshot times out at a hung node", async () => {
  const site = await startSite("hang");
  const body = "x".repeat(50_000_000);
  // The status is 502 if the second server closes its connection during the upload.
  expect([502, 504]).toContain(await site.sendRequest("PUT", SNAPSHOT_PATH, body));
  expect(await site.sendRequest("PUT", RETRY_PATH, body)).toBe(200);
});

test("a browser's preflight passes from a hung node to the next", async () => {
  const site = await startSite("hang");
  expect(await site.sendRequest("OPTIONS", SNAPSHOT_PATH)).toBe(200);
  expect(site.received).toEqual([{ method: "OPTIONS", path: SNAPSHOT_PATH, body: "" }]);
});

test("a slow upload does not time out", async () => {
  const site = await startSite();
  expect(await site.sendRequest("PUT", SNAPSHOT_PATH, "snapshot", DELAY_MS)).toBe(200);
});

test.each([SNAPSHOT_PATH, RETRY_PATH])("%s waits for a slow node", async (path) => {
  const site = await startSite("delay");
  expect(await site.sendRequest("PUT", path, "snapshot")).toBe(200);
});

test("a snapshot and a compaction time out at a hung node", async () => {
  const sendToHungNode = async (method: string, path: string, body: string) =>
    (await startSite("hang")).sendRequest(method, path, body);
  const statuses = await Promise.all([
    sendToHungNode("PUT", SNAPSHOT_PATH, "snapshot"),
    sendToHungNode("PUT", RETRY_PATH, "snapshot"),
    sendToHungNode("POST", "/yjs/notes?gc=true", ""),
  ]);
  expect(statuses).toEqual([504, 504, 504]);
});
