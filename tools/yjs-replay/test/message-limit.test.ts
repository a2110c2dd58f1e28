import { beforeEach, describe, expect, test } from "vitest";
import WebSocket from "ws";
import * as Y from "yjs";
import { createEditor, getUrl, openEditor, sendRequest, useCluster } from "./fixtures.ts";

const TEXT_BYTES = 101 << 20;
const SETUP_TIMEOUT_MS = 300_000;

useCluster();

class LargeWebSocket extends WebSocket {
  constructor(url: string, protocols?: string[]) {
    super(url, protocols, { maxPayload: 256 << 20 });
  }
}

describe("a document above the default maxPayload of ws", () => {
  let isSynced: boolean;
  beforeEach(async () => {
    const doc = new Y.Doc();
    doc.getText().insert(0, "x".repeat(TEXT_BYTES + 1));
    doc.getText().delete(0, 1);
    const update = Y.encodeStateAsUpdate(doc);
    await expect
      .poll(() => sendRequest("PATCH", "/yjs/large", update), { timeout: 120_000 })
      .toBe(200);
    const configured = await openEditor(getUrl(), "large", { Socket: LargeWebSocket });
    expect(configured.text.length).toBe(TEXT_BYTES);

    const { provider } = createEditor(getUrl(), "large");
    let isRefused = false;
    provider.on("connection-error", (event) => {
      isRefused ||= (event as ErrorEvent).message === "Max payload size exceeded";
    });
    await expect.poll(() => isRefused || provider.synced, { timeout: 120_000 }).toBe(true);
    isSynced = provider.synced;
  }, SETUP_TIMEOUT_MS);
  test.fails("a client with the default maxPayload syncs", () => {
    expect(isSynced).toBe(true);
  });
});
