import { openDB, type DBSchema, type IDBPDatabase } from "idb";
import { Deferred } from "./async.ts";
import type { ClaimedQueue, EditQueue, EditStore, QueueMetadata, QueueName } from "./edit-store.ts";
import { BivaneError } from "./errors.ts";
import type { PendingEdit } from "./outbox.ts";
import { UnloadBackup } from "./unload-backup.ts";

/** An open tab blocks a change of version, so the schema only gains optional fields and keys. */
const SCHEMA_VERSION = 1;
/** A page that is unloading releases its locks within this time. */
const LOCK_TIMEOUT_MS = 1000;
/** The key of the last token's subject. A string sorts before every BatchKey. */
const SUBJECT_KEY = "subject";

type QueueKey = [documentId: string, createdAt: number, clientId: string];
type BatchKey = [QueueKey, lastClientSeq: number];
/** The last edit of a batch carries the metadata, and that of a queue's last batch is current. */
type Batch = (PendingEdit & { metadata?: QueueMetadata })[];

interface Schema extends DBSchema {
  edits: { key: BatchKey | typeof SUBJECT_KEY; value: Batch | string };
}

/**
 * An EditStore for browsers. A Web Lock marks each queue as in use, and the browser releases it
 * when the page closes or crashes.
 */
export class IndexedDbEditStore implements EditStore {
  private database?: Promise<IDBPDatabase<Schema>>;
  /** Settles when every released queue has finished its operations. */
  private releases: Promise<unknown> = Promise.resolve();
  /** The lock names of the created queues that are not released. A claim need not wait for them. */
  private readonly liveLockNames = new Set<string>();
  private readonly backup: UnloadBackup<BatchKey>;

  /** `name` names the database. Clusters that share document IDs need separate ones. */
  constructor(private readonly name = "bivane-edits") {
    if (!globalThis.isSecureContext) {
      throw new BivaneError(
        "store_failed",
        "storing pending edits needs a page from https or localhost; store: null disables it",
      );
    }
    this.backup = new UnloadBackup(`${name}/${SCHEMA_VERSION}`);
  }

  createQueue(documentId: string, clientId: string): EditQueue {
    const key: QueueKey = [documentId, Date.now(), clientId];
    const released = new Deferred();
    this.liveLockNames.add(this.getLockName(key));
    return this.openQueue(key, this.acquireLock(key, released.promise), released);
  }

  async claimQueues(documentId: string): Promise<ClaimedQueue[]> {
    const keys = await this.listQueueKeys(IDBKeyRange.bound([[documentId]], [[documentId, []]]));
    const claims = await Promise.all(keys.map((key) => this.claimQueue(key)));
    return claims.filter((claim) => claim !== undefined);
  }

  async listQueues(): Promise<QueueName[]> {
    const keys = await this.listQueueKeys(IDBKeyRange.lowerBound([]));
    const { held = [] } = await navigator.locks.query();
    const lockNames = new Set(held.map(({ name }) => name));
    return keys
      .filter((key) => !lockNames.has(this.getLockName(key)))
      .map(([documentId, , clientId]) => ({ documentId, clientId }));
  }

  async recordSubject(subject: string): Promise<void> {
    if (subject === (await this.readSubject())) return;
    // A copy without a subject belongs to the previous user.
    await this.restoreCopies();
    await this.writeRecord(SUBJECT_KEY, subject);
  }

  private async readSubject(): Promise<string> {
    return ((await (await this.openDatabase()).get("edits", SUBJECT_KEY)) ?? "") as string;
  }

  private restoreCopies(): Promise<void> {
    return this.backup.restoreCopies((key, batch) => this.writeBatch(key, batch));
  }

  private async listQueueKeys(range: IDBKeyRange): Promise<QueueKey[]> {
    await this.releases;
    await this.restoreCopies();
    const batchKeys = (await (await this.openDatabase()).getAllKeys("edits", range)) as BatchKey[];
    return [...new Map(batchKeys.map(([key]) => [JSON.stringify(key), key])).values()];
  }

  private async claimQueue(key: QueueKey): Promise<ClaimedQueue | undefined> {
    if (this.liveLockNames.has(this.getLockName(key))) return undefined;
    const released = new Deferred();
    const locked = this.acquireLock(key, released.promise, AbortSignal.timeout(LOCK_TIMEOUT_MS));
    if (!(await locked)) return undefined;
    let batch: Batch = [];
    try {
      // The lock's previous holder may have unloaded during the wait.
      await this.restoreCopies();
      const database = await this.openDatabase();
      batch = ((await database.getAll("edits", getEditRange(key, Infinity))) as Batch[]).flat();
    } finally {
      if (batch.length === 0) released.resolve();
    }
    if (batch.length === 0) return undefined;
    return {
      queue: this.openQueue(key, locked, released),
      clientId: key[2],
      edits: batch.map(({ clientSeq, data }) => ({ clientSeq, data })),
      metadata: batch.at(-1)!.metadata,
    };
  }

  private openDatabase(): Promise<IDBPDatabase<Schema>> {
    if (this.database) return this.database;
    const discardDatabase = () => (this.database = undefined);
    const database = openDB<Schema>(this.name, SCHEMA_VERSION, {
      upgrade: (created) => void created.createObjectStore("edits"),
      // The application is deleting the database, for example at sign-out.
      blocking: (_version, _nextVersion, event) => {
        (event.target as IDBDatabase).close();
        discardDatabase();
      },
      terminated: discardDatabase,
    });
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
    signal?: AbortSignal,
  ): Promise<boolean> {
    return new Promise((resolve) => {
      const holdLock = () => {
        resolve(true);
        return released;
      };
      navigator.locks
        .request(this.getLockName(key), { signal }, holdLock)
        .catch(() => resolve(false));
    });
  }

  private openQueue(key: QueueKey, locked: Promise<unknown>, released: Deferred): EditQueue {
    let operations = locked;
    const runOperation = (after: Promise<unknown>, operation: () => Promise<void>) => {
      const result = after.then(operation);
      operations = Promise.allSettled([operations, result]).then(() => {});
      return result;
    };
    return {
      // Batches have distinct keys, so a write need not wait for the disk sync of the one before.
      addEdits: (edits, metadata) => {
        const batchKey: BatchKey = [key, edits.at(-1)!.clientSeq];
        const batch = attachMetadata(edits, metadata);
        const write = runOperation(locked, () => this.writeBatch(batchKey, batch));
        return this.backup.guardWrite(batchKey, batch, write);
      },
      setMetadata: (metadata) => runOperation(operations, () => this.writeMetadata(key, metadata)),
      deleteEdits: (clientSeq) =>
        runOperation(operations, () => this.deleteBatches(key, clientSeq)),
      release: () => {
        this.liveLockNames.delete(this.getLockName(key));
        this.releases = Promise.all([this.releases, operations]).then(() => released.resolve());
      },
    };
  }

  private async writeBatch(key: BatchKey, batch: Batch): Promise<void> {
    const { metadata } = batch.at(-1)!;
    if (metadata && metadata.subject === undefined) {
      batch = attachMetadata(batch, { ...metadata, subject: await this.readSubject() });
    }
    await this.writeRecord(key, batch);
  }

  private async writeMetadata(key: QueueKey, metadata: QueueMetadata): Promise<void> {
    const { store } = (await this.openDatabase()).transaction("edits");
    const last = await store.openCursor(getEditRange(key, Infinity), "prev");
    if (!last) return;
    await this.writeBatch(last.key as BatchKey, attachMetadata(last.value as Batch, metadata));
  }

  private async writeRecord(key: Schema["edits"]["key"], value: Batch | string): Promise<void> {
    const database = await this.openDatabase();
    // By default, a browser completes a transaction without syncing it to disk.
    const transaction = database.transaction("edits", "readwrite", { durability: "strict" });
    const written = transaction.store.put(value, key);
    // An explicit commit needs no further task of this page.
    transaction.commit();
    await Promise.all([written, transaction.done]);
  }

  private async deleteBatches(key: QueueKey, lastClientSeq: number): Promise<void> {
    await (await this.openDatabase()).delete("edits", getEditRange(key, lastClientSeq));
  }
}

function attachMetadata(edits: Batch, metadata: QueueMetadata): Batch {
  return edits.with(-1, { ...edits.at(-1)!, metadata });
}

function getEditRange(key: QueueKey, lastClientSeq: number): IDBKeyRange {
  return IDBKeyRange.bound([key, 0], [key, lastClientSeq]);
}
