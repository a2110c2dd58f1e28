import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { beforeAll, describe, expect, onTestFinished, test } from "vitest";
import WebSocket from "ws";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";
import type { Broadcast } from "../../../../../sdk/typescript/src/index.ts";
import { YjsProvider } from "../../../../../sdk/typescript/src/yjs/index.ts";
import {
  createClient,
  selectSite,
  useCluster,
} from "../../../../../sdk/typescript/test/fixtures.ts";
import { FaultProxy } from "../../../../../web/testing/proxy.ts";
import { requireTokens, signToken } from "../../../../../web/testing/token-server.ts";
import { createProvider, createSocket, getText, isSaved, type Version } from "./providers.ts";

const VERSIONS: Version[] = [2, 3, 4];
const getCluster = useCluster();
const getUrl = (index: number) => getCluster().nodes[index]!.client_url;
/** The first tests need no token, and the last ones have only this node. */
const getClient = () =>
  createClient({
    sites: selectSite(getCluster(), getCluster().nodes[3]!.site),
    subject: "backend",
    getToken: () =>
      signToken({ sub: "backend", prefix: "", permissions: ["read", "write", "admin"] }),
  });

async function readText(documentId: string): Promise<string> {
  return (await getClient().readYDoc(documentId)).getText("text").toJSON();
}

describe.each(VERSIONS)("version %i", (version) => {
  test("shares edits, awareness and stateless messages with the other clients", async () => {
    const name = `team/é ${randomUUID()}`;
    const payloads: string[] = [];
    const provider = createProvider(version, createSocket(version, getUrl(0)), name, {
      onStateless: ({ payload }) => payloads.push(payload),
    });
    getText(provider).insert(0, "a");
    provider.setAwarenessField("user", "ana");
    await expect.poll(() => isSaved(provider)).toBe(true);
    expect(await readText(name)).toBe("a");

    const native = new YjsProvider(getClient(), name, new Y.Doc());
    const broadcasts: Broadcast["data"][] = [];
    native.on("broadcast", ({ data }) => broadcasts.push(data));
    const plain = new WebsocketProvider(`${getUrl(2)}/yjs`, encodeURIComponent(name), new Y.Doc(), {
      WebSocketPolyfill: WebSocket as never,
    });
    onTestFinished(() => [native, plain, plain.doc].forEach((each) => each.destroy()));
    await native.waitSynced();
    native.doc.getText("text").insert(1, "b");
    await expect.poll(() => plain.doc.getText("text").toJSON()).toBe("ab");
    plain.doc.getText("text").insert(2, "c");
    plain.awareness.setLocalStateField("user", "ben");
    await expect.poll(() => getText(provider).toJSON()).toBe("abc");
    const { clientID } = provider.document;
    await expect.poll(() => native.awareness.getStates().get(clientID)).toEqual({ user: "ana" });
    await expect
      .poll(() => provider.awareness!.getStates().get(plain.doc.clientID))
      .toEqual({ user: "ben" });

    provider.sendStateless("from Hocuspocus ✓");
    native.broadcast(new Uint8Array([0xff]));
    native.broadcast("from the library ✓");
    await expect.poll(() => broadcasts).toEqual(["from Hocuspocus ✓"]);
    await expect.poll(() => payloads).toEqual(["from the library ✓"]);
    provider.destroy();
    await expect.poll(() => native.awareness.getStates().has(clientID)).toBe(false);
  });

  test("a deleted document ends, and the others on its socket continue", async () => {
    const socket = createSocket(version, getUrl(0));
    const reasons: string[] = [];
    const providers = Array.from({ length: 5 }, () =>
      createProvider(version, socket, randomUUID(), {
        onAuthenticationFailed: ({ reason }) => reasons.push(reason),
      }),
    );
    await expect.poll(() => providers.every(isSaved)).toBe(true);
    const [deleted, closed, ...others] = providers;
    getText(closed!).insert(0, "last words");
    closed!.destroy();
    await getClient().delete(deleted!.configuration.name);
    await expect.poll(() => reasons.join()).toMatch(/^deleted: [^,]*$/);
    for (const provider of others) getText(provider).insert(0, provider.configuration.name);
    await expect.poll(() => others.every(isSaved)).toBe(true);
    for (const { configuration } of others) {
      expect(await readText(configuration.name)).toBe(configuration.name);
    }
    expect(await readText(closed!.configuration.name)).toBe("last words");
    expect(socket.identifier).toBe(1);
  });

  test("awareness returns after a reconnect", async () => {
    const [name, proxy] = [randomUUID(), await FaultProxy.start(getUrl(0))];
    onTestFinished(() => proxy.close());
    const ana = createProvider(version, createSocket(version, proxy.url, 300), name);
    const ben = createProvider(version, createSocket(version, getUrl(1)), name);
    const countStates = () => [ana, ben].map(({ awareness }) => awareness!.getStates().size);
    ana.setAwarenessField("user", "ana");
    ben.setAwarenessField("user", "ben");
    await expect.poll(countStates).toEqual([2, 2]);
    proxy.resetConnections();
    await expect.poll(countStates).toEqual([1, 1]);
    // A provider renews its state by itself only after 15 s.
    await expect.poll(countStates, { timeout: 10_000 }).toEqual([2, 2]);
  });
});

test("a large document reaches two providers that share its name and a socket", async () => {
  const [name, content] = [randomUUID(), "x".repeat(5 << 20)];
  const writer = createProvider(4, createSocket(4, getUrl(0)), name);
  getText(writer).insert(0, content);
  await expect.poll(() => isSaved(writer)).toBe(true);
  const socket = createSocket(4, getUrl(1));
  const readers = [0, 1].map(() => createProvider(4, socket, name, { sessionAwareness: true }));
  await expect.poll(() => readers.every(isSaved)).toBe(true);
  getText(readers[0]!).insert(0, "y");
  await expect.poll(() => getText(readers[1]!).length).toBe(content.length + 1);
});

test("a provider that replaces one which was destroyed offline syncs", async () => {
  const [name, socket] = [randomUUID(), createSocket(4, getUrl(0))];
  createProvider(4, socket, name).destroy();
  const provider = createProvider(4, socket, name);
  await expect.poll(() => isSaved(provider)).toBe(true);
  getText(provider).insert(0, "kept");
  await expect.poll(() => isSaved(provider)).toBe(true);
  expect(await readText(name)).toBe("kept");
});

test("forceSync ends with a count of 0", async () => {
  const provider = createProvider(4, createSocket(4, getUrl(0)), randomUUID());
  await expect.poll(() => isSaved(provider)).toBe(true);
  getText(provider).insert(0, "a");
  provider.forceSync();
  await expect.poll(() => isSaved(provider)).toBe(true);
  expect(await readText(provider.configuration.name)).toBe("a");
});

describe("with tokens", () => {
  beforeAll(() => requireTokens(getCluster(), getCluster().nodes[3]!));
  const createToken = (document: string, permissions: string[], expiry?: string) =>
    signToken({ sub: "ana", document, permissions }, expiry);

  test.each(VERSIONS)("version %i: each document has its own token", async (version) => {
    const socket = createSocket(version, getUrl(3));
    const [own, shared, foreign] = [randomUUID(), randomUUID(), randomUUID()];
    await getClient().updateYDoc(shared, (doc) => doc.getText("text").insert(0, "read me"));
    const reasons: string[] = [];
    const writer = createProvider(version, socket, own, {
      token: () => createToken(own, ["read", "write"]),
    });
    const viewer = createProvider(version, socket, shared, {
      token: await createToken(shared, ["read"]),
    });
    const intruder = createProvider(version, socket, foreign, {
      token: await createToken(own, ["read", "write"]),
      onAuthenticationFailed: ({ reason }) => reasons.push(reason),
    });
    getText(intruder).insert(0, "never stored");
    await expect.poll(() => isSaved(writer) && isSaved(viewer)).toBe(true);
    expect([writer.authorizedScope, viewer.authorizedScope]).toEqual(["read-write", "readonly"]);
    getText(viewer).insert(0, "never stored");
    getText(writer).insert(0, "stored");
    await expect.poll(() => isSaved(writer)).toBe(true);
    expect(viewer.hasUnsyncedChanges).toBe(true);
    expect([await readText(own), await readText(shared)]).toEqual(["stored", "read me"]);
    expect(reasons).toEqual([expect.stringMatching(/^permission_denied: /)]);
    await expect(readText(foreign)).rejects.toMatchObject({ code: "not_found" });
  });

  // Version 2 is told after a timeout, which TestHocuspocusDocumentWithoutATokenIsRefusedAfterTheTimeout shortens.
  test.each([3, 4] as const)("version %i: a provider is told of no token", async (version) => {
    const reasons: string[] = [];
    createProvider(version, createSocket(version, getUrl(3)), randomUUID(), {
      onAuthenticationFailed: ({ reason }) => reasons.push(reason),
    });
    await expect.poll(() => reasons).toEqual([expect.stringMatching(/^token_missing: /)]);
  });

  test.each([3, 4] as const)(
    "version %i: a token is renewed without a reconnect",
    async (version) => {
      const [name, socket] = [randomUUID(), createSocket(version, getUrl(3))];
      const provider = createProvider(version, socket, name, {
        token: () => createToken(name, ["read", "write"], "3s"),
      });
      await sleep(3500);
      getText(provider).insert(0, "after the first expiry");
      await expect.poll(() => isSaved(provider)).toBe(true);
      expect(socket.identifier).toBe(1);
    },
  );

  test("the claim residency labels a new document", async () => {
    const name = randomUUID();
    const claims = { sub: "ana", document: name, permissions: ["write"], residency: "europe" };
    const token = await signToken(claims);
    const provider = createProvider(4, createSocket(4, getUrl(3)), name, { token });
    await expect.poll(() => isSaved(provider)).toBe(true);
    expect((await getClient().locate(name)).residency).toBe("europe");
  });

  test.each(VERSIONS)("version %i: a revocation ends only its documents", async (version) => {
    const socket = createSocket(version, getUrl(3));
    const [revokedName, otherName] = [`${randomUUID()}/notes`, randomUUID()];
    const reasons: string[] = [];
    const [revoked, other] = await Promise.all(
      [revokedName, otherName].map(async (name) =>
        createProvider(version, socket, name, {
          token: await createToken(name, ["write"]),
          onAuthenticationFailed: ({ reason }) => reasons.push(reason),
        }),
      ),
    );
    await expect.poll(() => isSaved(revoked!) && isSaved(other!)).toBe(true);
    await getClient().revoke("ana", revokedName.replace("notes", ""));
    await expect.poll(() => reasons).toEqual([expect.stringMatching(/^token_revoked: /)]);
    for (const provider of [revoked!, other!]) getText(provider).insert(0, "late");
    await expect.poll(() => isSaved(other!)).toBe(true);
    expect([await readText(revokedName), await readText(otherName)]).toEqual(["", "late"]);
  });

  test("a token that is not renewed ends its document", async () => {
    const name = randomUUID();
    const reasons: string[] = [];
    const provider = createProvider(4, createSocket(4, getUrl(3)), name, {
      token: await createToken(name, ["read", "write"], "3s"),
      onAuthenticationFailed: ({ reason }) => reasons.push(reason),
    });
    await expect.poll(() => isSaved(provider)).toBe(true);
    await expect.poll(() => reasons).toEqual([expect.stringMatching(/^token_expired: /)]);
    expect(provider.synced).toBe(false);
  });
});
