import { coalesceCalls } from "./async.ts";
import { Backoff } from "./backoff.ts";
import type { EditQueue, QueueMetadata } from "./edit-store.ts";
import type { PendingEdit } from "./outbox.ts";

/** The Persistence that a QueueWriter works for. */
export interface QueueWriterListener {
  createQueue(): EditQueue;
  /** See EditSource.mergeEdits. */
  mergeEdits(edits: PendingEdit[]): PendingEdit[];
  /** Receives the edits that `queue` lacks at its release. */
  handleUnwritten(queue: EditQueue, edits: PendingEdit[]): void;
  reportFailure: (cause: unknown) => void;
}

/**
 * Writes the edits of one session to the store, one batch at a time. It repeats a failed write before
 * any later one, so the store never has an edit without the unacknowledged edits before it.
 */
export class QueueWriter {
  private queue?: EditQueue;
  private unwrittenEdits: PendingEdit[] = [];
  /** Set while edits up to it have acks and may still be stored. */
  private acknowledgedClientSeq?: number;
  /** The store has the edits up to it, and the last has no ack. */
  private storedClientSeq?: number;
  private writtenMetadata: QueueMetadata;
  /** Each failure halves it, because the first edits of a batch may fit the quota. */
  private maxBatchLength = Infinity;
  /** The last write has failed, and no edit was recorded since the report of that. */
  private isFailureReported = false;
  private writes?: Promise<void>;
  private retryTimer?: ReturnType<typeof setTimeout>;
  private readonly backoff = new Backoff();
  private readonly scheduleFlush = coalesceCalls(() => this.flushQueue());

  constructor(
    public metadata: QueueMetadata,
    private readonly listener: QueueWriterListener,
  ) {
    this.writtenMetadata = metadata;
    this.queue = listener.createQueue();
  }

  /** A write is running, and the store does not have `metadata.knownSeq` yet. */
  get isWritingKnownSeq(): boolean {
    return this.writes !== undefined && this.writtenMetadata.knownSeq === undefined;
  }

  /** The store has confirmed the write of an edit that has no ack. */
  get hasStoredEdits(): boolean {
    return this.storedClientSeq !== undefined;
  }

  /** Stores `edit`. After releaseQueue, it starts a new queue. */
  recordEdit(edit: PendingEdit): void {
    this.queue ??= this.listener.createQueue();
    this.unwrittenEdits.push(edit);
    this.isFailureReported = false;
    this.scheduleFlush();
  }

  recordAck(clientSeq: number): void {
    this.acknowledgedClientSeq = clientSeq;
    this.scheduleFlush();
  }

  setMetadata<Key extends keyof QueueMetadata>(key: Key, value: QueueMetadata[Key]): void {
    if (this.metadata[key] === value) return;
    this.metadata = { ...this.metadata, [key]: value };
    this.scheduleFlush();
  }

  /** Makes a last attempt to write the remaining edits, and unlocks the queue. */
  async releaseQueue(): Promise<void> {
    await this.writes;
    this.retryWrite();
    while (this.writes) await this.writes;
    this.cancelRetry();
    const { queue } = this;
    queue?.release();
    this.queue = undefined;
    if (queue && this.unwrittenEdits.length > 0)
      this.listener.handleUnwritten(queue, [...this.unwrittenEdits]);
  }

  private retryWrite(): void {
    if (this.retryTimer && this.unwrittenEdits.length > 0) {
      this.unwrittenEdits = this.listener.mergeEdits(this.unwrittenEdits);
    }
    this.cancelRetry();
    this.flushQueue();
  }

  private cancelRetry(): void {
    clearTimeout(this.retryTimer);
    this.retryTimer = undefined;
  }

  private dropEdits(lastClientSeq: number): void {
    this.unwrittenEdits = this.unwrittenEdits.filter(({ clientSeq }) => clientSeq > lastClientSeq);
  }

  private flushQueue(): void {
    const { queue, acknowledgedClientSeq, metadata } = this;
    if (!queue) return;
    if (acknowledgedClientSeq) this.dropEdits(acknowledgedClientSeq);
    queue.guardEdits?.(this.unwrittenEdits, metadata);
    if (this.writes) return;
    this.acknowledgedClientSeq = undefined;
    if (acknowledgedClientSeq) {
      queue.deleteEdits(acknowledgedClientSeq).catch(this.listener.reportFailure);
      if (acknowledgedClientSeq >= (this.storedClientSeq ?? 0)) this.storedClientSeq = undefined;
    }
    const isWritten = this.unwrittenEdits.length === 0 && this.writtenMetadata === metadata;
    if (isWritten || this.retryTimer) return;
    this.writes = this.writeBatch(queue).then(() => {
      this.writes = undefined;
      this.flushQueue();
    });
  }

  private async writeBatch(queue: EditQueue): Promise<void> {
    const { metadata } = this;
    const edits = this.unwrittenEdits.slice(0, this.maxBatchLength);
    const lastEdit = edits.at(-1);
    try {
      await (lastEdit ? queue.addEdits(edits, metadata) : queue.setMetadata?.(metadata));
      if (lastEdit) this.dropEdits(lastEdit.clientSeq);
      this.storedClientSeq = lastEdit?.clientSeq ?? this.storedClientSeq;
      this.writtenMetadata = metadata;
      this.maxBatchLength = Infinity;
      this.isFailureReported = false;
      this.backoff.reset();
    } catch (cause) {
      this.maxBatchLength = Math.max(1, edits.length >> 1);
      this.retryTimer = setTimeout(() => this.retryWrite(), this.backoff.takeDelayMs());
      if (this.isFailureReported) return;
      this.isFailureReported = true;
      this.listener.reportFailure(cause);
    }
  }
}
