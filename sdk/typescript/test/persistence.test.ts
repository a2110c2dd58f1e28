/** Stored edits with a store that fails and a node that refuses them. */
import { expect, test } from "vitest";
import { Deferred } from "../src/async.ts";
import type {
  ClaimedQueue,
  EditQueue,
  EditStore,
  PendingEdit,
  QueueMetadata,
} from "../src/index.ts";
import { createClient } from "./fixtures.ts";
import { createError, ScriptedDocument } from "./scripted-document.ts";

const DOCUMENT_ID = "notes";

/** The queues of one document. */
class MemoryStore implements EditStore {
  readonly queues: ClaimedQueue[] = [];
  /** Runs before each write, and may fail it. */
  checkWrite: (edits: PendingEdit[]) => unknown = () => {};
  private readonly liveQueues = new Set<EditQueue>();

  createQueue(_documentId: string, clientId: string): EditQueue {
    const queue: EditQueue = {
      addEdits: async (edits, metadata) => {
        await this.checkWrite(edits);
        Object.assign(stored, { edits: [...stored.edits, ...edits], metadata });
      },
      setMetadata: async (metadata) => {
        await this.checkWrite([]);
        stored.metadata = metadata;
      },
      deleteEdits: (clientSeq) => {
        stored.edits = stored.edits.filter((edit) => edit.clientSeq > clientSeq);
        return Promise.resolve();
      },
      release: () => void this.liveQueues.delete(queue),
    };
    const stored: ClaimedQueue = { queue, clientId, edits: [] };
    this.queues.push(stored);
    this.liveQueues.add(queue);
    return queue;
  }

  claimQueues(): Promise<ClaimedQueue[]> {
    const queues = this.queues.filter(({ queue }) => !this.liveQueues.has(queue));
    return Promise.resolve(
      queues.filter(({ edits }) => edits.length > 0).map((queue) => ({ ...queue })),
    );
  }

  async addQueue(clientId: string, text: string, metadata: QueueMetadata = {}): Promise<void> {
    const queue = this.createQueue(DOCUMENT_ID, clientId);
    await queue.addEdits([{ clientSeq: 1, data: Buffer.from(text) }], metadata);
    queue.release();
  }

  listTexts(): string[] {
    return this.queues.flatMap(({ edits }) =>
      edits.map(({ data }) => Buffer.from(data).toString()),
    );
  }
}

class ListingStore extends MemoryStore {
  async listQueues() {
    return (await this.claimQueues()).map(({ clientId }) => ({
      documentId: DOCUMENT_ID,
      clientId,
    }));
  }
}

function openSession(store: EditStore, document?: ScriptedDocument, clientId?: string) {
  const client = createClient({ sites: document?.sites ?? [], store });
  const session = client.open(DOCUMENT_ID, { clientId, skipHistory: true });
  const warningCodes: string[] = [];
  session.on("warning", ({ code }) => warningCodes.push(code));
  return { session, warningCodes };
}

/** Leaves `text` in `store`, from a session that never connects. */
async function leaveOfflineEdit(store: MemoryStore, text: string, clientId?: string) {
  const { session } = openSession(store, undefined, clientId);
  session.submit(Buffer.from(text));
  session.close();
  await expect.poll(() => store.claimQueues()).toHaveLength(1);
}

test("a failed write is repeated, and no later edit is stored before it", async () => {
  const store = new MemoryStore();
  let failureCount = 0;
  store.checkWrite = (edits) => {
    if (edits.some(({ clientSeq }) => clientSeq === 2))
      throw new Error(`failure ${++failureCount}`);
  };
  const { session, warningCodes } = openSession(store);
  for (const text of ["a", "b"]) session.submit(Buffer.from(text));
  await expect.poll(() => warningCodes).toContain("store_failed");
  session.submit(Buffer.from("c"));
  await expect.poll(() => store.listTexts()).not.toEqual([]);
  const previousCount = failureCount;
  await expect.poll(() => failureCount).toBeGreaterThan(previousCount);
  expect(store.listTexts()).toEqual(["a"]);
  store.checkWrite = () => {};
  await expect.poll(() => store.listTexts()).toEqual(["a", "b", "c"]);
});

test("a session's edit waits for a slow store", async () => {
  const [store, document] = [new MemoryStore(), await ScriptedDocument.start()];
  await store.addQueue("first", "stored");
  const queues = await store.claimQueues();
  store.claimQueues = () => new Promise((resolve) => setTimeout(resolve, 2500, queues));
  await openSession(store, document).session.append(Buffer.from("new"));
  expect(document.texts).toEqual(["stored", "new"]);
});

test("an edit stays with its user if the next one gets a token before getToken fails", async () => {
  const [store, document] = [new MemoryStore(), await ScriptedDocument.start()];
  const createToken = (sub: string) =>
    `e30.${Buffer.from(JSON.stringify({ sub })).toString("base64url")}.`;
  let token: string | Promise<string> = createToken("alice");
  const client = createClient({
    sites: document.sites,
    store,
    getToken: () => token,
    subject: "alice",
  });
  await client.open("earlier").waitSynced();
  const failure = new Deferred<string>();
  token = failure.promise;
  const result = client.open(DOCUMENT_ID).append(Buffer.from("draft"));
  token = createToken("bob");
  await expect(client.open("later").waitSynced()).rejects.toThrow("another subject");
  failure.reject(new Error("injected"));
  await expect(result).rejects.toHaveProperty("code", "permission_denied");
  await expect.poll(() => store.queues[1]!.metadata?.subject).toBe("alice");
  expect(document.texts).toEqual([]);
});

test("a refused stored edit leaves the session open and unsaved, and is tried again", async () => {
  const [store, document] = [new MemoryStore(), await ScriptedDocument.start()];
  await store.addQueue("first", "large");
  await store.addQueue("second", "small");
  document.refuseAppend = (text) =>
    text === "large" ? createError("document_too_large") : undefined;
  const { session, warningCodes } = openSession(store, document);
  await session.append(Buffer.from("new"));
  expect(warningCodes).toContain("document_too_large");
  expect(session.state).toMatchObject({
    isSaved: false,
    pendingCount: 1,
    refusal: { code: "document_too_large" },
  });
  document.refuseAppend = () => undefined;
  await session.waitSaved();
  expect([document.texts, store.listTexts()]).toEqual([["small", "new", "large"], []]);
  expect(session.state.refusal).toBeUndefined();
});

test.each(["client_expired", "document_too_large"])(
  "the background sends the queue behind one that gets %s",
  async (code) => {
    const [store, document] = [new ListingStore(), await ScriptedDocument.start()];
    await store.addQueue("first", "refused");
    await store.addQueue("second", "recent");
    document.refuseAppend = (text) => (text === "refused" ? createError(code) : undefined);
    const warnings: Error[] = [];
    createClient({ sites: document.sites, store }).on("warning", (error) => warnings.push(error));
    await expect.poll(() => store.listTexts()).toEqual(["refused"]);
    expect(document.texts).toEqual(["recent"]);
    expect(warnings[0]).toHaveProperty("code", code);
  },
);

test("a session reports the failures that delay its stored edits", async () => {
  const [store, document] = [new MemoryStore(), await ScriptedDocument.start()];
  await store.addQueue("first", "stored");
  document.refuseAppend = () => createError("unavailable", { retryable: true });
  const { warningCodes } = openSession(store, document);
  await expect.poll(() => warningCodes).toContain("unavailable");
});

/** Starts a document at seq 9000 that has forgotten its clients up to seq 5000. */
async function startExpiredDocument(): Promise<ScriptedDocument> {
  const document = await ScriptedDocument.start(9000);
  document.refuseAppend = (_, { knownSeq = 0 }) => {
    if (knownSeq === 0 || knownSeq > 9000) return createError("unavailable", { retryable: true });
    return knownSeq < 5000 ? createError("client_expired") : undefined;
  };
  return document;
}

test("an edit of a session that never connected cannot have expired", async () => {
  const [store, document] = [new MemoryStore(), await startExpiredDocument()];
  await leaveOfflineEdit(store, "offline");
  await openSession(store, document).session.waitSaved();
  expect(document.texts).toEqual(["offline"]);
});

test("an edit whose library did not record its first send may have expired", async () => {
  const [store, document] = [new MemoryStore(), await startExpiredDocument()];
  await store.addQueue("released", "stored");
  const { session } = openSession(store, document);
  await session.waitSaved();
  expect([document.texts, store.listTexts()]).toEqual([[], ["stored"]]);
  expect(session.state.refusal).toMatchObject({ code: "client_expired", isOutcomeUnknown: true });
});

test("an edit cannot expire while the store lacks its known_seq", async () => {
  const [store, document] = [new MemoryStore(), await ScriptedDocument.start(9000)];
  const written = new Deferred();
  store.checkWrite = () => written.promise;
  const { session } = openSession(store, document);
  await session.waitSynced();
  await session.append(Buffer.from("a"));
  written.resolve();
  await expect.poll(() => store.queues[0]!.metadata?.knownSeq).toBe(9000);
  await session.append(Buffer.from("b"));
  expect(document.appends.map(({ knownSeq }) => knownSeq)).toEqual([0, 9000]);
});

test("a stored edit is applied after a restore to a seq below its known_seq", async () => {
  const [store, document] = [new MemoryStore(), await startExpiredDocument()];
  await store.addQueue("old-history", "stored", { knownSeq: 9100 });
  const { session } = openSession(store, document);
  session.submit(Buffer.from("new"));
  await expect.poll(() => document.texts).toEqual(["stored", "new"]);
});

test.each([
  [undefined, []],
  ["chosen-by-an-app", ["stored"]],
])("after already_applied, the client ID %s leaves %o in the store", async (clientId, expected) => {
  const [store, document] = [new MemoryStore(), await ScriptedDocument.start()];
  await leaveOfflineEdit(store, "stored", clientId);
  document.refuseAppend = () => createError("already_applied", { nextClientSeq: 400 });
  const { session, warningCodes } = openSession(store, document);
  await expect.poll(() => session.state.isSaved || warningCodes.length > 0).toBe(true);
  expect([store.listTexts(), session.state.isSaved]).toEqual([expected, expected.length === 0]);
  expect(warningCodes).toEqual(expected.map(() => "already_applied"));
});

test("a refusal of an edit that the store will send again has an unknown outcome", async () => {
  const document = await ScriptedDocument.start();
  document.refuseAppend = () => createError("document_too_large");
  const { session } = openSession(new MemoryStore(), document);
  await expect(session.append(Buffer.from("a"))).rejects.toHaveProperty("isOutcomeUnknown", true);
});
