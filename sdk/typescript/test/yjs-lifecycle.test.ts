/** A provider whose Y.Doc is broken, or has had another provider. */
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";
import { useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const getCluster = useCluster();
const { getDocumentId, openEditor, readStoredText } = useYjsDocument(getCluster);

test.each(["before", "after"])(
  "a change that Yjs cannot encode, %s the provider starts, is its error",
  async (order) => {
    const doc = new Y.Doc();
    const formatText = () => doc.getText().format(0, 1, { font: undefined });
    doc.getText().insert(0, "text");
    if (order === "before") formatText();
    const { provider } = openEditor("paris", doc);
    if (order === "after") {
      await provider.waitSaved();
      formatText();
    }
    await expect(provider.waitSaved()).rejects.toHaveProperty("code", "invalid_yjs_document");
    doc.getText().insert(0, "later");
    expect(provider.state.isSaved).toBe(false);
  },
);

test("an exception that stops the Y.Doc's events is the provider's error", async () => {
  const { provider, doc, text } = openEditor();
  text.insert(0, "saved");
  await provider.waitSaved();
  doc.once("update", () => {
    throw new Error("the cache is closed");
  });
  expect(() => text.insert(0, "first")).toThrow("the cache is closed");
  text.insert(0, "second");
  await expect(provider.waitSaved()).rejects.toHaveProperty("code", "invalid_yjs_document");
  expect(await readStoredText()).toBe("saved");
});

test("y-websocket shows the awareness of a second provider of one Y.Doc", async () => {
  const url = `${getCluster().getNode("london").client_url.replace("http", "ws")}/yjs`;
  const options = { WebSocketPolyfill: WebSocket as never, disableBc: true };
  const peer = new WebsocketProvider(url, getDocumentId(), new Y.Doc(), options);
  onTestFinished(() => peer.destroy());
  const { provider, doc } = openEditor();
  const getShownState = () => peer.awareness.states.get(doc.clientID);
  for (let cursor = 0; cursor <= 1000; cursor++) provider.awareness.setLocalState({ cursor });
  await expect.poll(getShownState).toEqual({ cursor: 1000 });
  provider.destroy();
  await expect.poll(getShownState).toBeUndefined();
  openEditor("paris", doc).provider.awareness.setLocalState({ cursor: 0 });
  await expect.poll(getShownState).toEqual({ cursor: 0 });
});
