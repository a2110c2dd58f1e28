import { afterAll, beforeAll, expect, onTestFinished } from "vitest";
import { WebsocketProvider } from "y-websocket";
import { WebsocketProvider as Provider15 } from "y-websocket-1.5";
import { WebsocketProvider as Provider21 } from "y-websocket-2.1";
import { WebsocketProvider as Provider30 } from "y-websocket-3.0";
import { DevCluster } from "../../../web/testing/cluster.ts";
import { FaultProxy } from "../../../web/testing/proxy.ts";
import { Editor, type EditorOptions } from "../editor.ts";

/** The releases that ignore terminal close codes. */
export const OLD_PROVIDERS = [Provider15, Provider21, Provider30] as (typeof WebsocketProvider)[];
export const ALL_PROVIDERS = [...OLD_PROVIDERS, WebsocketProvider];

export let cluster: DevCluster;

/** Runs a cluster during the tests of the calling file. */
export function useCluster(): void {
  beforeAll(async () => void (cluster = await DevCluster.start(["--sites", "3"])));
  afterAll(() => cluster.stop());
}

export function getUrl(nodeIndex = 0): string {
  return cluster.nodes[nodeIndex]!.client_url;
}

export function createEditor(url: string, documentId: string, options?: EditorOptions): Editor {
  const editor = new Editor(url, documentId, options);
  onTestFinished(() => editor.destroy());
  return editor;
}

export async function openEditor(...parameters: Parameters<typeof createEditor>): Promise<Editor> {
  const editor = createEditor(...parameters);
  await editor.waitForSync();
  return editor;
}

export async function startProxy(): Promise<FaultProxy> {
  const proxy = await FaultProxy.start(getUrl());
  onTestFinished(() => proxy.close());
  return proxy;
}

/** Sends a request to the first node, and returns its status. */
export async function sendRequest(method: string, path: string, body?: Uint8Array) {
  const response = await fetch(getUrl() + path, { method, body: body && new Uint8Array(body) });
  await response.arrayBuffer();
  return response.status;
}

/** Waits until a new client of another node has the text of `author`, who must not have reconnected. */
export async function expectStored(
  author: Editor,
  documentId: string,
  options?: EditorOptions,
): Promise<Editor> {
  const reader = await openEditor(getUrl(1), documentId, options);
  const expected = author.text.toJSON();
  await reader.waitUntil("the text is stored", () => reader.text.toJSON() === expected);
  expect(author.closeEvents).toEqual([]);
  return reader;
}
