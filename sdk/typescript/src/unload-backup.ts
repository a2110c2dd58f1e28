import { fromBase64, toBase64 } from "lib0/buffer";
import type { PendingEdit } from "./outbox.ts";
import { isPageUnloading, unloadListeners, watchUnloading } from "./page.ts";
import {
  attachMetadata,
  getKeyDepth,
  type Batch,
  type BatchKey,
  type QueueKey,
} from "./stored-batch.ts";
import type { QueueMetadata } from "./edit-store.ts";

/** localStorage holds about 5 MB for an origin, and the application needs some of that. */
const MAX_COPY_BYTES = 1 << 20;

type EncodedEdit = [clientSeq: number, base64Data: string, otherFields?: object];

/** The edits of one queue that IndexedDB has not confirmed. */
interface Guard {
  edits: readonly PendingEdit[];
  metadata: QueueMetadata;
  /** The edits up to it have copies. */
  copiedClientSeq: number;
}

/**
 * A browser aborts queued IndexedDB transactions when a page unloads. This class copies their
 * edits to localStorage, which is synchronous, and gives them to the next page.
 */
export class UnloadBackup {
  /** By getKeyDepth. An earlier release reads only the copies whose keys it can claim. */
  private readonly prefixes: string[];
  private readonly guards = new Map<QueueKey, Guard>();

  constructor(storeName: string) {
    const getPrefix = (format: number) => `bivane:${JSON.stringify(`${storeName}/${format}`)}:`;
    this.prefixes = [1, 2, 3].map(getPrefix);
    watchUnloading();
  }

  /** See EditQueue.guardEdits. */
  guardEdits(key: QueueKey, edits: readonly PendingEdit[], metadata: QueueMetadata): void {
    if (edits.length === 0) return this.removeGuard(key);
    const copiedClientSeq = this.guards.get(key)?.copiedClientSeq ?? 0;
    this.guards.set(key, { edits, metadata, copiedClientSeq });
    addEventListener("beforeunload", this.confirmUnload);
    unloadListeners.add(this.copyQueues);
    // The edits come from a listener of "pagehide", or of an event that follows it.
    if (isPageUnloading()) this.copyQueue(key);
  }

  /** Copies the edits of `key` that are still guarded, because no write of them will follow. */
  releaseGuard(key: QueueKey): void {
    this.copyQueue(key);
    this.removeGuard(key);
  }

  /** Returns the keys of the copies of `queueKey`, or of all copies. */
  listCopies(queueKey?: QueueKey): BatchKey[] {
    const keyPrefix = queueKey ? `[${JSON.stringify(queueKey)},` : "";
    // A worker has no localStorage.
    const names = Object.keys(globalThis.localStorage ?? {});
    return this.prefixes.flatMap((prefix) =>
      names
        .filter((name) => name.startsWith(prefix + keyPrefix))
        .map((name) => JSON.parse(name.slice(prefix.length)) as BatchKey),
    );
  }

  /** Returns the copies of `queueKey`, or all copies. */
  readCopies(queueKey?: QueueKey): [BatchKey, Batch][] {
    return this.listCopies(queueKey).flatMap((key): [BatchKey, Batch][] => {
      const value = localStorage.getItem(this.getName(key));
      return value ? [[key, (JSON.parse(value) as EncodedEdit[]).map(decodeEdit)]] : [];
    });
  }

  writeCopy(key: BatchKey, batch: Batch): void {
    localStorage.setItem(this.getName(key), JSON.stringify(batch.map(encodeEdit)));
  }

  deleteCopy(key: BatchKey): void {
    localStorage.removeItem(this.getName(key));
  }

  private getName(key: BatchKey): string {
    return this.prefixes[getKeyDepth(key[0])]! + JSON.stringify(key);
  }

  private removeGuard(key: QueueKey): void {
    if (!this.guards.delete(key) || this.guards.size > 0) return;
    removeEventListener("beforeunload", this.confirmUnload);
    unloadListeners.delete(this.copyQueues);
  }

  /** Edits that are too large to copy, or exceed the quota, are written while the browser asks the user to confirm. */
  private readonly confirmUnload = (event: Event): void => {
    const edits = [...this.guards.values()].flatMap((guard) => guard.edits);
    const byteCount = edits.reduce((sum, { data }) => sum + data.length, 0);
    if (byteCount <= MAX_COPY_BYTES) this.copyQueues();
    const isCopied = ({ edits, copiedClientSeq }: Guard) =>
      edits.every(({ clientSeq }) => clientSeq <= copiedClientSeq);
    if (![...this.guards.values()].every(isCopied)) event.preventDefault();
  };

  private readonly copyQueues = (): void => {
    for (const key of this.guards.keys()) this.copyQueue(key);
  };

  /** Copies the edits of `key` up to the first that exceeds the quota, which leaves no gap. */
  private copyQueue(key: QueueKey): void {
    const guard = this.guards.get(key);
    if (!guard) return;
    const edits = guard.edits.filter(({ clientSeq }) => clientSeq > guard.copiedClientSeq);
    for (let batchLength = edits.length; batchLength > 0 && edits.length > 0;) {
      const batch = attachMetadata(edits.slice(0, batchLength), guard.metadata);
      const { clientSeq } = batch.at(-1)!;
      try {
        this.writeCopy([key, clientSeq], batch);
        guard.copiedClientSeq = clientSeq;
        edits.splice(0, batchLength);
      } catch {
        batchLength >>= 1;
      }
    }
  }
}

function encodeEdit({ clientSeq, data, ...otherFields }: PendingEdit): EncodedEdit {
  return [clientSeq, toBase64(data), otherFields];
}

function decodeEdit([clientSeq, data, otherFields]: EncodedEdit): PendingEdit {
  return { clientSeq, data: fromBase64(data), ...otherFields };
}
