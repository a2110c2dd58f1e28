import {
  openDB,
  type DBSchema,
  type IDBPDatabase,
  type IDBPObjectStore,
  type IDBPTransaction,
} from "idb";
import { Deferred } from "./async.ts";
import type { ClaimedQueue, EditQueue, EditStore, QueueMetadata, QueueName } from "./edit-store.ts";
import { BivaneError } from "./errors.ts";
import {
  attachMetadata,
  encodeCreationTime,
  getCreationTime,
  mergeBatches,
  type Batch,
  type BatchKey,
  type QueueKey,
} from "./stored-batch.ts";
import { UnloadBackup } from "./unload-backup.ts";

/** An open tab blocks a change of version, so the schema only gains optional fields and keys. */
const SCHEMA_VERSION = 1;
/** A page that is unloading releases its locks within this time. */
const LOCK_TIMEOUT_MS = 1000;
/** Earlier releases stored the last token's subject under this key. A string sorts before every BatchKey. */
const SUBJECT_KEY = "subject";

/** The createdAt of this page's last queue, before and after its comparison with the stored ones. */
const lastCreationTimes = { provisional: 0, final: 0 };

interface Schema extends DBSchema {
  edits: { key: BatchKey | typeof SUBJECT_KEY; value: Batch | string };
}

/**
 * An EditStore for browsers. A session holds an exclusive Web Lock on its queue, which the browser
 * releases when the page closes or crashes. A claim holds a shared one, so that every new session
 * can send the queue before its own edits, whatever the other tabs do.
 */
export class IndexedDbEditStore implements EditStore {
  private database?: Promise<IDBPDatabase<Schema>>;
  /** Settles when every released queue has finished its operations. */
  private releases: Promise<unknown> = Promise.resolve();
  /** The keys of the created queues that are not released. A claim need not wait for them. */
  private readonly liveKeys = new Set<QueueKey>();
  /** The keys of the claimed queues that are not released. */
  private readonly claimedKeys = new Set<QueueKey>();
  /** The stored batches of each created or claimed queue that is not released. Their sessions hold the same data. */
  private readonly heldBatches = new Map<QueueKey, Batch[]>();
  private readonly backup: UnloadBackup;

  /** `name` names the database. Clusters that share document IDs need separate ones. */
  constructor(private readonly name = "bivane-edits") {
    if (!globalThis.isSecureContext) {
      throw new BivaneError(
        "store_failed",
        "storing pending edits needs a page from https or localhost; store: null disables it",
      );
    }
    this.backup = new UnloadBackup(name);
  }

  createQueue(documentId: string, clientId: string): EditQueue {
    lastCreationTimes.provisional = Math.max(Date.now(), lastCreationTimes.provisional + 1);
    const key: QueueKey = [documentId, encodeCreationTime(lastCreationTimes.provisional), clientId];
    const released = new Deferred();
    this.liveKeys.add(key);
    this.heldBatches.set(key, []);
    const acquireLock = () => this.acquireLock(key, released.promise, {});
    // If the database has failed, the queue's first write reports that.
    return this.openQueue(key, this.orderQueue(key).then(acquireLock, acquireLock), released);
  }

  async claimQueues(documentId: string): Promise<ClaimedQueue[]> {
    const keys = await this.listQueueKeys(getDocumentRange(documentId));
    // After a failure the copies stay, and the claim of their own document reports it.
    this.moveOtherCopies(documentId).catch(() => {});
    const claims = keys.map((key) => this.claimQueue(key));
    try {
      return (await Promise.all(claims)).filter((claim) => claim !== undefined);
    } catch (error) {
      for (const claim of claims) claim.then((claimed) => claimed?.queue.release()).catch(() => {});
      throw error;
    }
  }

  async listQueues(): Promise<QueueName[]> {
    const keys = await this.listQueueKeys(IDBKeyRange.lowerBound([]));
    const { held = [] } = await navigator.locks.query();
    const lockNames = new Set([
      ...held.filter(({ mode }) => mode === "exclusive").map(({ name }) => name),
      ...Array.from(this.claimedKeys, (key) => this.getLockName(key)),
    ]);
    return keys
      .filter((key) => !lockNames.has(this.getLockName(key)))
      .map(([documentId, , clientId]) => ({ documentId, clientId }));
  }

  /** A copy may follow batches that the failed database holds, so it is not sent without them. */
  hasKnownEdits(documentId: string): boolean {
    return this.backup.listCopies().some(([[copyId]]) => copyId === documentId);
  }

  /** Raises the createdAt of the new `key` above that of every stored queue, since a clock can go back. */
  private async orderQueue(key: QueueKey): Promise<void> {
    const times = (await this.readQueueKeys(getDocumentRange(key[0]))).map(getCreationTime);
    const newestTime = Math.max(lastCreationTimes.final, times.at(-1) ?? 0);
    lastCreationTimes.final = Math.max(getCreationTime(key), newestTime + 1);
    key[1] = encodeCreationTime(lastCreationTimes.final);
  }

  /** Like readQueueKeys, after the writes of the released queues. */
  private async listQueueKeys(range: IDBKeyRange): Promise<QueueKey[]> {
    await this.releases;
    return this.readQueueKeys(range);
  }

  /** Returns the keys of the queues that have a batch in `range`, oldest first. */
  private async readQueueKeys(range: IDBKeyRange): Promise<QueueKey[]> {
    // Another tab may move a copy to the database meanwhile, so the copies are read first.
    const batchKeys = [
      ...this.backup.listCopies().filter((key) => range.includes(key)),
      ...((await (await this.startRead()).getAllKeys(range)) as BatchKey[]),
    ];
    const keys = new Map(batchKeys.map(([key]) => [JSON.stringify(key), key]));
    return [...keys.values()].sort(
      (first, second) => getCreationTime(first) - getCreationTime(second),
    );
  }

  private async claimQueue(key: QueueKey): Promise<ClaimedQueue | undefined> {
    if ([...this.liveKeys].some((liveKey) => indexedDB.cmp(liveKey, key) === 0)) return undefined;
    const released = new Deferred();
    const signal = AbortSignal.timeout(LOCK_TIMEOUT_MS);
    const acquireLock = (options: LockOptions) =>
      this.acquireLock(key, released.promise, { mode: "shared", ...options });
    // On a busy page, the timeout can expire before a free lock is granted.
    const locked = acquireLock({ signal }).then(
      (isHeld) => isHeld || acquireLock({ ifAvailable: true }),
    );
    if (!(await locked)) return undefined;
    let batch: Batch = [];
    try {
      batch = await this.readQueue(key);
    } finally {
      if (batch.length === 0) released.resolve();
    }
    if (batch.length === 0) return undefined;
    this.claimedKeys.add(key);
    this.heldBatches.set(key, [batch]);
    return {
      queue: this.openQueue(key, locked, released),
      clientId: key[2],
      edits: batch.map(({ clientSeq, data }) => ({ clientSeq, data })),
      metadata: batch.at(-1)!.metadata,
    };
  }

  /** Frees localStorage for the next unload, because an offline page claims only its own documents. */
  private async moveOtherCopies(documentId: string): Promise<void> {
    for (const [key] of this.backup.listCopies()) {
      if (key[0] === documentId || this.backup.listCopies(key).length === 0) continue;
      const released = new Deferred();
      const signal = AbortSignal.timeout(LOCK_TIMEOUT_MS);
      if (await this.acquireLock(key, released.promise, { mode: "shared", signal })) {
        await this.readQueue(key).finally(released.resolve);
      }
    }
  }

  /** Returns the edits of `key`, and moves its copies to the database unless that is full. */
  private async readQueue(key: QueueKey): Promise<Batch> {
    const copies = this.backup.readCopies(key);
    for (const copy of copies) copy[1] = await this.attributeBatch(copy[1]);
    const batches = (await (await this.startRead()).getAll(getEditRange(key, Infinity))) as Batch[];
    if (copies.length > 0) {
      const deleteCopies = () => copies.forEach(([batchKey]) => this.backup.deleteCopy(batchKey));
      await this.writeRecords(copies).then(deleteCopies, () => {});
    }
    return mergeBatches([...batches, ...copies.map(([, batch]) => batch)]);
  }

  private openDatabase(): Promise<IDBPDatabase<Schema>> {
    if (this.database) return this.database;
    const discardDatabase = () => (this.database = undefined);
    const database = openDB<Schema>(this.name, SCHEMA_VERSION, {
      upgrade: (created) => created.createObjectStore("edits"),
      // The application is deleting the database, for example at sign-out.
      blocking: (_version, _nextVersion, event) => {
        (event.target as IDBDatabase).close();
        discardDatabase();
      },
      // The browser may have cleared the site's data.
      terminated: () => {
        discardDatabase();
        if ([...this.heldBatches.values()].flat().length > 0) this.openDatabase().catch(() => {});
      },
    }).then((opened) => this.restoreBatches(opened));
    database.catch(discardDatabase);
    return (this.database = database);
  }

  private getLockName(key: QueueKey): string {
    return JSON.stringify([this.name, key]);
  }

  /** Resolves with whether it got the lock of `key`, which it then holds until `released`. */
  private acquireLock(
    key: QueueKey,
    released: Promise<void>,
    options: LockOptions,
  ): Promise<boolean> {
    return new Promise((resolve) => {
      const holdLock = (lock: Lock | null) => {
        resolve(lock !== null);
        return lock && released;
      };
      navigator.locks.request(this.getLockName(key), options, holdLock).catch(() => resolve(false));
    });
  }

  private openQueue(key: QueueKey, locked: Promise<unknown>, released: Deferred): EditQueue {
    let operations = locked;
    const runOperation = (operation: () => Promise<void>) => {
      const result = operations.then(operation);
      operations = result.catch(() => {});
      return result;
    };
    return {
      addEdits: (edits, metadata) =>
        runOperation(() => this.writeBatch(key, attachMetadata(edits, metadata))),
      guardEdits: (edits, metadata) => this.backup.guardEdits(key, edits, metadata),
      setMetadata: (metadata) => runOperation(() => this.writeMetadata(key, metadata)),
      deleteEdits: (clientSeq) => runOperation(() => this.deleteBatches(key, clientSeq)),
      release: () => {
        this.backup.releaseGuard(key);
        this.claimedKeys.delete(key);
        this.liveKeys.delete(key);
        this.heldBatches.delete(key);
        this.releases = Promise.all([this.releases, operations]).then(() => released.resolve());
      },
    };
  }

  /** An earlier release copied edits without an author if their session had no token. They are its last user's. */
  private async attributeBatch(batch: Batch): Promise<Batch> {
    const { metadata } = batch.at(-1)!;
    if (!metadata || metadata.subject !== undefined) return batch;
    const subject = await (await this.startRead()).get(SUBJECT_KEY);
    return attachMetadata(batch, { ...metadata, subject: (subject ?? "") as string });
  }

  private async writeBatch(key: QueueKey, batch: Batch): Promise<void> {
    await this.writeRecords([[[key, batch.at(-1)!.clientSeq], batch]]);
    this.heldBatches.get(key)?.push(batch);
  }

  private async writeMetadata(key: QueueKey, metadata: QueueMetadata): Promise<void> {
    for (const [batchKey, batch] of this.backup.readCopies(key)) {
      this.backup.writeCopy(batchKey, attachMetadata(batch, metadata));
    }
    const batches = this.heldBatches.get(key) ?? [];
    if (batches.length > 0) batches.push(attachMetadata(batches.pop()!, metadata));
    // With one transaction, a batch that another tab deletes meanwhile does not return.
    const { store, done } = await this.startWrite();
    const updateLastBatch = async () => {
      const last = await store.openCursor(getEditRange(key, Infinity), "prev");
      await last?.update(attachMetadata(last.value as Batch, metadata));
    };
    await Promise.all([updateLastBatch(), done]);
  }

  private async writeRecords(records: [Schema["edits"]["key"], Batch | string][]): Promise<void> {
    const transaction = await this.startWrite();
    const writes = records.map(([key, value]) => transaction.store.put(value, key));
    // An explicit commit needs no further task of this page.
    transaction.commit();
    await Promise.all([...writes, transaction.done]);
  }

  private async startRead(): Promise<IDBPObjectStore<Schema, ["edits"], "edits">> {
    const { store, done } = await this.startTransaction((database) =>
      database.transaction("edits"),
    );
    // The request reports a failure.
    done.catch(() => {});
    return store;
  }

  private startWrite(): Promise<IDBPTransaction<Schema, ["edits"], "readwrite">> {
    // By default, a browser completes a transaction without syncing it to disk.
    return this.startTransaction((database) =>
      database.transaction("edits", "readwrite", { durability: "strict" }),
    );
  }

  /** A browser can end the connection of a suspended tab without an event. Only the next transaction shows that. */
  private async startTransaction<T>(start: (database: IDBPDatabase<Schema>) => T): Promise<T> {
    const opened = this.openDatabase();
    const database = await opened;
    try {
      return start(database);
    } catch (error) {
      if ((error as DOMException).name !== "InvalidStateError") throw error;
      if (this.database === opened) this.database = undefined;
      return start(await this.openDatabase());
    }
  }

  /**
   * Stores the batches of the open queues that the newly opened `database` lacks, because later ones could never be
   * applied without them. After the site's data was cleared, another tab may have been the one to create it.
   */
  private async restoreBatches(database: IDBPDatabase<Schema>): Promise<IDBPDatabase<Schema>> {
    const records = [...this.heldBatches].flatMap(([key, batches]) =>
      batches.map((batch): [BatchKey, Batch] => [[key, batch.at(-1)!.clientSeq], batch]),
    );
    if (records.length === 0) return database;
    try {
      const { store, done } = database.transaction("edits", "readwrite", { durability: "strict" });
      const writes = records.map(async ([key, batch]) => {
        if ((await store.count(key)) === 0) await store.put(batch, key);
      });
      await Promise.all([...writes, done]);
      return database;
    } catch (error) {
      database.close();
      throw error;
    }
  }

  private async deleteBatches(key: QueueKey, lastClientSeq: number): Promise<void> {
    for (const batchKey of this.backup.listCopies(key)) {
      if (batchKey[1] <= lastClientSeq) this.backup.deleteCopy(batchKey);
    }
    const isKept = (batch: Batch) => batch.at(-1)!.clientSeq > lastClientSeq;
    const batches = this.heldBatches.get(key);
    if (batches) this.heldBatches.set(key, batches.filter(isKept));
    const { store, done } = await this.startTransaction((database) =>
      database.transaction("edits", "readwrite"),
    );
    await Promise.all([store.delete(getEditRange(key, lastClientSeq)), done]);
  }
}

function getDocumentRange(documentId: string): IDBKeyRange {
  return IDBKeyRange.bound([[documentId]], [[documentId, encodeCreationTime(Infinity)]]);
}

function getEditRange(key: QueueKey, lastClientSeq: number): IDBKeyRange {
  return IDBKeyRange.bound([key, 0], [key, lastClientSeq]);
}
