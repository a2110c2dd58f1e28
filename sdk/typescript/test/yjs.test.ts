import { beforeAll, describe, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { Awareness, encodeAwarenessUpdate } from "y-protocols/awareness";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";
import { FaultProxy } from "../../../web/testing/proxy.ts";
import { signToken } from "../../../web/testing/token-server.ts";
import { MAX_PRESENCE_BYTES } from "../src/index.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const getCluster = useCluster();
const { getDocumentId, requireTokensAt, openEditor, readStoredText } = useYjsDocument(getCluster);

test("is saved only when its offline edits are stored, and merges them", async () => {
  const [first, second] = [openEditor(), openEditor("london")];
  await first.provider.waitSynced();
  first.client.setSites([]);
  first.text.insert(0, "offline");
  second.text.insert(0, "online");
  await second.provider.waitSaved();
  expect(first.provider.state).toMatchObject({ isSynced: false, isSaved: false, pendingCount: 1 });

  first.client.setSites(selectSite(getCluster(), "amsterdam"));
  await first.provider.waitSaved();
  const stored = await readStoredText();
  expect(["offlineonline", "onlineoffline"]).toContain(stored);
  await expect.poll(() => [first.text.toJSON(), second.text.toJSON()]).toEqual([stored, stored]);
});

test("shares edits and awareness with an unmodified y-websocket client", async () => {
  const { client, provider, text, doc } = openEditor();
  provider.awareness.setLocalState({ name: "native" });
  const otherDoc = new Y.Doc();
  const url = `${getCluster().getNode("london").client_url.replace("http", "ws")}/yjs`;
  const other = new WebsocketProvider(url, getDocumentId(), otherDoc, {
    WebSocketPolyfill: WebSocket as never,
    disableBc: true,
  });
  onTestFinished(() => other.destroy());
  other.awareness.setLocalState({ name: "y-websocket" });

  text.insert(0, "native");
  await expect.poll(() => otherDoc.getText().toJSON()).toBe("native");
  otherDoc.getText().insert(6, " and y-websocket");
  await expect.poll(() => text.toJSON()).toBe("native and y-websocket");

  const getRemoteStates = () => [
    other.awareness.states.get(doc.clientID),
    provider.awareness.states.get(otherDoc.clientID),
  ];
  const states = [{ name: "native" }, { name: "y-websocket" }];
  await expect.poll(getRemoteStates).toEqual(states);
  client.setSites([]);
  await expect.poll(getRemoteStates).toEqual([undefined, undefined]);
  const otherClock = other.awareness.meta.get(otherDoc.clientID)!.clock;
  client.setSites(selectSite(getCluster(), "amsterdam"));
  await expect.poll(getRemoteStates).toEqual(states);
  expect(provider.awareness.meta.get(otherDoc.clientID)!.clock).toBe(otherClock);
  other.disconnect();
  await expect.poll(() => [...provider.awareness.states.keys()]).toEqual([doc.clientID]);
});

test.each(["before", "after"])(
  "sends only what is new in a cache that loads %s it starts",
  async (order) => {
    const author = openEditor();
    await author.provider.waitSynced();
    author.text.insert(0, "x".repeat(10_000));
    author.text.delete(0, 10);
    await author.provider.waitSaved();
    author.provider.destroy();
    const syncCache = async () => {
      const doc = new Y.Doc();
      const loadCache = () => Y.applyUpdate(doc, Y.encodeStateAsUpdate(author.doc), "cache");
      if (order === "before") loadCache();
      const { provider } = openEditor("london", doc);
      if (order === "after") loadCache();
      expect(provider.state.isSaved).toBe(false);
      await provider.waitSaved();
      return (await author.client.readAll(getDocumentId(), { after: 2 })).edits;
    };
    expect(await syncCache()).toEqual([]);

    author.text.delete(0, 5);
    author.text.insert(0, "new");
    expect((await syncCache()).map(({ data }) => data.length < 100)).toEqual([true]);
    expect(await readStoredText()).toBe(author.text.toJSON());
  },
);

test("skips a truncated update and malformed presence", async () => {
  const { client, provider, text } = openEditor();
  const codes = new Set<string>();
  provider.on("warning", ({ code }) => codes.add(code));
  const source = new Y.Doc();
  source.getText().insert(0, "truncated");
  const session = client.open(getDocumentId());
  session.setPresence(Uint8Array.of(9, 9));
  await session.append(Y.encodeStateAsUpdate(source).subarray(0, -1));
  text.insert(0, "valid");
  await provider.waitSaved();
  await expect.poll(() => codes).toEqual(new Set(["invalid_update", "invalid_presence"]));
  expect([text.toJSON(), await readStoredText()]).toEqual(["valid", "valid"]);
});

test("a read-only provider sends nothing and reports local changes as unsaved", async () => {
  await openEditor().provider.waitSynced();
  const viewer = openEditor("london", undefined, { readOnly: true });
  viewer.text.insert(0, "local");
  await viewer.provider.waitSynced();
  expect(viewer.provider.state).toEqual({
    isEditable: false,
    isSynced: true,
    isSaved: false,
    pendingCount: 0,
    refusal: expect.objectContaining({ code: "read_only" }) as Error,
  });
  expect(await readStoredText()).toBe("");
});

test("has a long history compacted without losing an edit", async () => {
  const { client, provider, text } = openEditor();
  for (let index = 0; index < 2100; index++) text.insert(index, String(index % 10));
  await provider.waitSaved();
  await expect
    .poll(async () => (await client.read(getDocumentId())).snapshot?.seq)
    .toBeGreaterThanOrEqual(2000);
  expect(await readStoredText()).toBe(text.toJSON());
});

test("keeps the versions of a Y.Doc with gc: false through a compaction", async () => {
  const { client, provider, doc, text } = openEditor("paris", new Y.Doc({ gc: false }));
  text.insert(0, "pay 100 EUR");
  const version = Y.snapshot(doc);
  text.delete(4, 3);
  text.insert(4, "200");
  await provider.waitSaved();
  await client.compactYjsDocument(getDocumentId());
  expect(await client.read(getDocumentId())).toMatchObject({ edits: [], snapshot: {} });

  const reader = openEditor("london", new Y.Doc({ gc: false }), { readOnly: true });
  await reader.provider.waitSynced();
  expect(Y.createDocFromSnapshot(reader.doc, version).getText().toJSON()).toBe("pay 100 EUR");
});

test.each(["before", "after"])("keeps versions if gc becomes false %s the sync", async (timing) => {
  const { client, provider, doc, text } = openEditor();
  if (timing === "before") doc.gc = false;
  text.insert(0, "pay 100 EUR");
  await provider.waitSaved();
  doc.gc = false;
  const version = Y.snapshot(doc);
  text.delete(4, 3);
  await provider.waitSaved();
  await client.compactYjsDocument(getDocumentId());

  const reader = openEditor("london", new Y.Doc({ gc: false }), { readOnly: true });
  await reader.provider.waitSynced();
  expect(reader.text.toJSON()).toBe("pay  EUR");
  expect(Y.createDocFromSnapshot(reader.doc, version).getText().toJSON()).toBe("pay 100 EUR");
});

test("a viewer gets no deleted text after the last writer has left", async () => {
  const { client, provider, text } = openEditor();
  text.insert(0, "public secret");
  await provider.waitSaved();
  text.delete(6, 7);
  await provider.waitSaved();
  provider.destroy();
  const readBytes = async () => {
    const { snapshot, edits } = await client.readAll(getDocumentId());
    return [snapshot, ...edits].map((part) => Buffer.from(part?.data ?? []).toString()).join();
  };
  expect(await readBytes()).not.toContain("secret");
  expect(await readStoredText()).toBe("public");
});

test("an edit just before destroy is sent, also without a store", async () => {
  const { provider, text } = openEditor();
  await provider.waitSynced();
  text.observe(provider.destroy);
  text.insert(0, "last");
  await expect.poll(readStoredText).toBe("last");
});

test("an oversized awareness state is a warning, and editing continues", async () => {
  const { provider, text } = openEditor();
  const codes: string[] = [];
  provider.on("warning", ({ code }) => codes.push(code));
  provider.awareness.setLocalState({ avatar: "x".repeat(MAX_PRESENCE_BYTES) });
  text.insert(0, "typed");
  await provider.waitSaved();
  expect(codes).toContain("presence_too_large");
});

test("a tab whose timers are delayed renews its awareness when a peer does", async () => {
  const [hidden, visible] = [openEditor(), openEditor("london")];
  const { awareness } = hidden.provider;
  clearInterval(awareness._checkInterval as number);
  const getClock = () => visible.provider.awareness.meta.get(awareness.clientID)?.clock;
  await expect.poll(getClock).toBe(1);
  awareness.meta.get(awareness.clientID)!.lastUpdated -= 15_000;
  visible.provider.awareness.setLocalState({});
  await expect.poll(getClock).toBe(2);
});

describe("subdocuments", () => {
  function addSubdocument(parent: Y.Doc, text: string, guid?: string): Y.Doc {
    const subdoc = new Y.Doc({ guid });
    subdoc.getText().insert(0, text);
    return parent.getMap<Y.Doc>("pages").set("page", subdoc);
  }

  async function loadSubdocument(parent: Y.Doc): Promise<Y.Doc> {
    await expect.poll(() => parent.subdocs.size).toBe(1);
    const subdoc = parent.getMap<Y.Doc>("pages").get("page")!;
    subdoc.load();
    await subdoc.whenLoaded;
    return subdoc;
  }

  test("are saved at any depth, and sync when they are loaded", async () => {
    const { client, provider, doc } = openEditor();
    const inner = addSubdocument(addSubdocument(doc, "outer"), "inner");
    await provider.waitSaved();
    client.setSites([]);
    inner.getText().insert(5, " text");
    expect(provider.state).toMatchObject({ isSaved: false, pendingCount: 1 });
    inner.destroy();
    client.setSites(selectSite(getCluster()));
    await provider.waitSaved();

    const viewer = openEditor("london", undefined, { readOnly: true });
    const outer = await loadSubdocument(viewer.doc);
    expect(outer.getText().toJSON()).toBe("outer");
    expect((await loadSubdocument(outer)).getText().toJSON()).toBe("inner text");
    expect(viewer.provider.state).toEqual({
      isEditable: false,
      isSynced: true,
      isSaved: true,
      pendingCount: 0,
    });
  });

  test("a viewer waits for one whose document does not exist yet", async () => {
    const author = openEditor("paris", undefined, { subdocuments: false });
    addSubdocument(author.doc, "late");
    await author.provider.waitSaved();
    const viewer = openEditor("london", undefined, { readOnly: true });
    await viewer.provider.waitSynced();
    for (const subdoc of viewer.doc.subdocs) subdoc.load();
    expect(viewer.provider.state.isSynced).toBe(false);
    await viewer.provider.waitSynced();
    openEditor("paris", author.doc);
    const subdoc = await loadSubdocument(viewer.doc);
    await expect.poll(() => subdoc.getText().toJSON()).toBe("late");
  });

  test("one that cannot be stored is an error, and its parent is still sent", async () => {
    const { provider, doc, text } = openEditor();
    addSubdocument(doc, "unsaved", "x".repeat(256));
    text.insert(0, "parent");
    await expect(provider.waitSaved()).rejects.toHaveProperty("code", "invalid_document_id");
    await provider.session.waitSynced();
    await expect.poll(readStoredText).toBe("parent");
    expect(provider.state.isSaved).toBe(false);
  });
});

describe("with tokens", () => {
  beforeAll(() => requireTokensAt("amsterdam"));

  function connectUser(getSubject: () => string) {
    const claims = { document: getDocumentId(), permissions: ["write"] };
    const getToken = () => signToken({ ...claims, sub: getSubject() }, "2s");
    return createClient({
      sites: selectSite(getCluster(), "amsterdam"),
      getToken,
      subject: getSubject(),
    });
  }

  test("one user cannot set the awareness of another", async () => {
    const victim = new YjsProvider(
      connectUser(() => "alice"),
      getDocumentId(),
      new Y.Doc(),
    );
    onTestFinished(victim.destroy);
    const { clientID } = victim.awareness;
    victim.awareness.setLocalState({ name: "Alice" });
    const { provider: observer } = openEditor();
    await expect.poll(() => observer.awareness.states.get(clientID)).toEqual({ name: "Alice" });

    const copy = new Awareness(Object.assign(new Y.Doc(), { clientID }));
    onTestFinished(() => copy.destroy());
    for (let clock = 0; clock < 100; clock++) copy.setLocalState({ name: "Bob" });
    const session = connectUser(() => "bob").open(getDocumentId());
    session.setPresence(encodeAwarenessUpdate(copy, [clientID]));
    const getShownName = async (provider: YjsProvider): Promise<unknown> => {
      await expect.poll(() => provider.session.presence.has(session.clientId)).toBe(true);
      return provider.awareness.states.get(clientID)?.name;
    };
    expect([await getShownName(victim), await getShownName(observer)]).toEqual(["Alice", "Alice"]);
    expect(await getShownName(openEditor().provider)).not.toBe("Bob");
  });

  test("a subdocument outside the token's scope is not reported as saved", async () => {
    const provider = new YjsProvider(
      connectUser(() => "alice"),
      getDocumentId(),
      new Y.Doc(),
    );
    onTestFinished(provider.destroy);
    provider.doc.getMap<Y.Doc>("pages").set("page", new Y.Doc()).getText().insert(0, "text");
    await expect(provider.waitSaved()).rejects.toHaveProperty("code", "permission_denied");
  });

  /** Connects over a link on which `byteCount` bytes take twice as long as a token lasts. */
  async function connectSlowly(byteCount: number) {
    const proxy = await FaultProxy.start(getCluster().getNode("amsterdam").client_url, 20);
    onTestFinished(() => proxy.close());
    proxy.bytesPerSecond = byteCount / 4;
    const client = connectUser(() => "alice");
    client.setSites([{ name: "amsterdam", urls: [proxy.url] }]);
    return client;
  }

  test("saves a paste whose transfer outlasts a token", async () => {
    const provider = new YjsProvider(await connectSlowly(2_000_000), getDocumentId(), new Y.Doc());
    onTestFinished(provider.destroy);
    await provider.waitSynced();
    provider.doc.getText().insert(0, "x".repeat(2_000_000));
    await provider.waitSaved();
    expect(await readStoredText()).toHaveLength(2_000_000);
  });

  test("a session ends when getToken returns the token of another user", async () => {
    let subject = "alice";
    const session = connectUser(() => subject).open(getDocumentId());
    await session.waitSynced();
    subject = "bob";
    await expect(session.waitForSeq(1)).rejects.toThrow("getToken returned a token for another");
  });
});
