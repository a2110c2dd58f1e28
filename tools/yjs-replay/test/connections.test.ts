/** How each supported release of y-websocket behaves after reconnects and refusals. */
import { setTimeout as sleep } from "node:timers/promises";
import { expect, onTestFinished, test } from "vitest";
import {
  requestToken,
  requireTokens,
  signToken,
  TokenServer,
} from "../../../web/testing/token-server.ts";
import type { Editor } from "../editor.ts";
import {
  cluster,
  createEditor,
  expectStored,
  getUrl,
  OLD_PROVIDERS,
  openEditor,
  sendRequest,
  startProxy,
  useCluster,
} from "./fixtures.ts";

useCluster();

test("a client that reconnects sees the others again", async () => {
  const other = await openEditor(getUrl(1), "reconnect");
  other.provider.awareness.setLocalState({ name: "other" });
  stopAwarenessTimer(other);
  const traveller = await openEditor(getUrl(), "reconnect");
  await expect.poll(() => isVisible(other, traveller) && isVisible(traveller, other)).toBe(true);
  traveller.provider.disconnect();
  traveller.provider.connect();
  // The lease would ask for a renewal after 20 s, which must not be what makes this pass.
  await expect.poll(() => isVisible(other, traveller), { timeout: 15_000 }).toBe(true);
});

test("a hidden tab stays present, and a vanished client does not", async () => {
  const proxy = await startProxy();
  const hidden = await openEditor(getUrl(), "presence");
  const vanished = await openEditor(proxy.url, "presence");
  const observer = await openEditor(getUrl(1), "presence");
  await expect.poll(() => isVisible(hidden, observer) && isVisible(vanished, observer)).toBe(true);
  const removedIds: number[] = [];
  observer.provider.awareness.on("change", ({ removed }: { removed: number[] }) =>
    removedIds.push(...removed),
  );
  [hidden, observer].forEach(stopAwarenessTimer);
  // The state of the hidden tab is then the older one, and would expire first.
  await sleep(2000);
  vanished.provider.awareness.setLocalState({ isLast: true });
  const states = observer.provider.awareness.getStates();
  await expect.poll(() => states.get(vanished.doc.clientID)).toEqual({ isLast: true });
  proxy.mode = "drop-all";

  await expect.poll(() => isVisible(vanished, observer), { timeout: 60_000 }).toBe(false);
  expect(removedIds).not.toContain(hidden.doc.clientID);
  const newcomer = await openEditor(getUrl(2), "presence");
  await expect.poll(() => isVisible(hidden, newcomer)).toBe(true);
  expect(isVisible(vanished, newcomer)).toBe(false);
});

test("refusals stop or slow every release, and spare a viewer", async () => {
  await sendRequest("PUT", "/v1/docs/deleted");
  await sendRequest("DELETE", "/v1/docs/deleted");
  for (const node of cluster.nodes) await requireTokens(cluster, node);
  const writerParams = { token: await signToken({ prefix: "", permissions: ["write"] }) };
  const author = await openEditor(getUrl(), "viewed", { params: writerParams });
  const refusals = [
    { url: getUrl(), documentId: "deleted", code: 4410, params: writerParams },
    { url: getUrl(), documentId: "x".repeat(300), code: 4400, params: writerParams },
    { url: getUrl(2), documentId: "viewed", code: 4401, params: { token: "invalid" } },
  ];
  await Promise.all(
    refusals.map(async ({ url, documentId, code, params }) => {
      const current = createEditor(url, documentId, { params });
      const old = OLD_PROVIDERS.map((Provider) =>
        createEditor(url, documentId, { Provider, params }),
      );
      for (const { closeEvents } of old) {
        await expect.poll(() => closeEvents.length).toBeGreaterThan(1);
        expect(closeEvents[1]!.code).toBe(code);
        expect(closeEvents[1]!.time - closeEvents[0]!.time).toBeGreaterThan(9000);
      }
      expect(current.closeEvents).toMatchObject([{ code }]);
    }),
  );

  const tokenServer = await TokenServer.start();
  onTestFinished(() => tokenServer.close());
  tokenServer.permissions = ["read"];
  const params = { token: await requestToken(tokenServer.url, "viewed") };
  const viewer = await openEditor(getUrl(2), "viewed", { params });
  viewer.text.insert(0, "local");
  for (const { provider } of [viewer, author])
    provider.awareness.setLocalState({ avatar: "x".repeat(20_000) });
  author.text.insert(0, "remote");
  await expect.poll(() => viewer.text.toJSON()).toContain("remote");
  expect(viewer.closeEvents).toEqual([]);
  await expectStored(author, "viewed", { params });
});

function isVisible(editor: Editor, observer: Editor): boolean {
  return observer.provider.awareness.getStates().has(editor.doc.clientID);
}

/** Stops the timer that renews the editor's state and expires the others', as a hidden tab nearly does. */
function stopAwarenessTimer(editor: Editor): void {
  clearInterval(editor.provider.awareness._checkInterval as NodeJS.Timeout);
}
