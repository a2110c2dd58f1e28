import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";
import { useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const getCluster = useCluster();
const { getDocumentId, openEditor } = useYjsDocument(getCluster);

test("a y-websocket client that reconnects sees an idle provider again", async () => {
  const url = `${getCluster().getNode("london").client_url.replace("http", "ws")}/yjs`;
  const options = { WebSocketPolyfill: WebSocket as never, disableBc: true };
  const peer = new WebsocketProvider(url, getDocumentId(), new Y.Doc(), options);
  onTestFinished(() => peer.destroy());
  const { provider, doc } = openEditor();
  provider.awareness.setLocalState({ name: "idle" });
  await expect.poll(() => peer.awareness.states.has(doc.clientID)).toBe(true);
  await expect.poll(() => provider.awareness.states.has(peer.doc.clientID)).toBe(true);
  await provider.waitSynced();
  // No state then becomes old enough for an ordinary renewal.
  const { meta } = provider.awareness;
  vi.spyOn(meta, "get").mockImplementation((id) => {
    const entry = new Map(meta).get(id);
    return entry && { ...entry, lastUpdated: Date.now() };
  });
  // A state that is still on its way would have a higher clock without a renewal.
  const getClock = ({ awareness }: typeof peer | typeof provider) =>
    awareness.meta.get(doc.clientID)?.clock;
  await expect.poll(() => getClock(peer) === getClock(provider)).toBe(true);

  peer.disconnect();
  await expect.poll(() => provider.awareness.states.has(peer.doc.clientID)).toBe(false);
  await expect.poll(() => peer.awareness.states.has(doc.clientID)).toBe(false);
  peer.connect();
  await expect.poll(() => peer.awareness.states.get(doc.clientID)).toEqual({ name: "idle" });
});
