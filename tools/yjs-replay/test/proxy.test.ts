/** Close codes behind a load balancer. */
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { beforeEach, describe, expect, test } from "vitest";
import WebSocket from "ws";
import { startNginx } from "../../../web/testing/nginx.ts";
import { cluster, useCluster } from "./fixtures.ts";

useCluster();

/** Resolves with the close code of a connection to `room`, or with the status of a refused handshake. */
function getRefusal(url: string, ca: Buffer, room: string): Promise<number | undefined> {
  const socket = new WebSocket(`${url.replace("http", "ws")}/yjs/${room}`, { ca });
  return new Promise((resolve, reject) => {
    socket.on("close", resolve).on("error", reject);
    socket.on("unexpected-response", (_, response) => resolve(response.resume().statusCode));
  });
}

describe("behind deploy/nginx.conf", () => {
  let refusal: number | undefined;
  beforeEach(async () => {
    const nodeUrls = cluster.nodes.map((node) => node.client_url);
    const { url, certificatePath } = await startNginx(cluster.directory, nodeUrls);
    const ca = await readFile(certificatePath);
    expect(await getRefusal(url, ca, "x".repeat(300))).toBe(4400);
    refusal = await getRefusal(url, ca, "100%");
    expect([400, 4400]).toContain(refusal);
  });
  test.fails("a room name with a stray percent gets a close code", () => {
    expect(refusal).toBe(4400);
  });
});

// journal/bugs/nginx-refuses-valid-ids.md
describe.each(["../../../a", "a\0b"])("the document ID %j", (documentId) => {
  let hasOpened: boolean;
  beforeEach(async () => {
    const nodeUrls = cluster.nodes.map((node) => node.client_url);
    const { url, certificatePath } = await startNginx(cluster.directory, nodeUrls);
    const ca = await readFile(certificatePath);
    const openRoom = async (baseUrl: string) => {
      const path = `/yjs/${encodeURIComponent(documentId)}`;
      const socket = new WebSocket(baseUrl.replace("http", "ws") + path, { ca });
      const [{ status }] = await Promise.allSettled([once(socket, "open")]);
      socket.terminate();
      return status === "fulfilled";
    };
    expect(await openRoom(nodeUrls[0]!)).toBe(true);
    hasOpened = await openRoom(url);
  });
  test.fails("opens behind deploy/nginx.conf", () => expect(hasOpened).toBe(true));
});
