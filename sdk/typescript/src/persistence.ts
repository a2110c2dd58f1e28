import { coalesceCalls, Deferred, raceAbort } from "./async.ts";
import type { ClaimedQueue, EditQueue, QueueMetadata, QueueName } from "./edit-store.ts";
import { hasErrorCode, type BivaneError } from "./errors.ts";
import type { PendingEdit } from "./outbox.ts";
import type { Opened } from "./protocol.ts";
import { createStoreError, type StoredEdits } from "./stored-edits.ts";
import { canSendEdits } from "./subject.ts";

/** A store that does not answer within this time no longer delays the session's own edits. */
const CLAIM_TIMEOUT_MS = 2000;

/** Edits that an earlier session of the document stored and never got an ack for. */
export interface RestoredEdits {
  clientId: string;
  edits: PendingEdit[];
}

/** The session that a Persistence works for. */
export interface PersistenceListener {
  /** If the session sends `restored` itself, it returns a promise that resolves when it is saved. */
  handleRestored(restored: RestoredEdits): Promise<void> | undefined;
  /** `isBlocking` or `isRestoring` changed. */
  handleProgress(): void;
  handleWarning(error: BivaneError): void;
  /** Restored edits got a terminal error. */
  handleRefusal(error: BivaneError): void;
}

/** Stores the pending edits of one session, and sends those that its user's earlier sessions left. */
export class Persistence {
  /** Restored edits are older than the session's own, which must wait. */
  isBlocking = true;
  /** The store may hold edits of earlier sessions that have no ack. */
  isRestoring = true;
  /** The number of restored edits that this object is sending. */
  restoredCount = 0;
  private queue?: EditQueue;
  private readonly controller = new AbortController();
  private readonly subjectKnown = new Deferred();
  private readonly unwrittenEdits: PendingEdit[] = [];
  /** Set while edits up to it have acks and are still stored. */
  private acknowledgedClientSeq?: number;
  private readonly scheduleFlush = coalesceCalls(() => this.flushQueue());

  constructor(
    private readonly storedEdits: StoredEdits,
    private readonly name: QueueName,
    private metadata: QueueMetadata,
    private readonly listener: PersistenceListener,
  ) {
    this.openQueue();
    if (metadata.subject !== undefined) this.subjectKnown.resolve();
    const claim = storedEdits.claimQueues(name.documentId);
    this.reportFailure(claim);
    void this.restoreQueues(claim.catch(() => []));
  }

  /** Stores `edit`. After close, it starts a new queue, which the next close releases. */
  recordEdit(edit: PendingEdit): void {
    this.unwrittenEdits.push(edit);
    this.scheduleFlush();
  }

  recordAck(clientSeq: number): void {
    this.acknowledgedClientSeq = clientSeq;
    this.scheduleFlush();
  }

  setMetadata<Key extends keyof QueueMetadata>(key: Key, value: QueueMetadata[Key]): void {
    if (this.metadata[key] === value) return;
    this.metadata = { ...this.metadata, [key]: value };
    if (key === "subject") this.subjectKnown.resolve();
    this.reportFailure(this.queue?.setMetadata?.(this.metadata));
  }

  recordOpened({ historyId, seq }: Opened): void {
    this.setMetadata("historyId", historyId);
    this.setMetadata("knownSeq", this.metadata.knownSeq ?? seq);
  }

  /** Releases the queues. If their author is unknown, it first waits for `tokenRequest`. */
  close(reason: BivaneError, tokenRequest?: Promise<unknown>): void {
    const { documentId } = this.name;
    this.controller.abort(reason);
    this.flushQueue();
    void this.storedEdits.runInOrder(documentId, async () => {
      if (this.metadata.subject === undefined) await tokenRequest?.catch(() => {});
      this.queue?.release();
      this.queue = undefined;
    });
  }

  private openQueue(): EditQueue {
    const { documentId, clientId } = this.name;
    return (this.queue ??= this.storedEdits.store.createQueue(documentId, clientId));
  }

  private flushQueue(): void {
    const { unwrittenEdits, acknowledgedClientSeq } = this;
    this.acknowledgedClientSeq = undefined;
    if (unwrittenEdits.length > 0) {
      this.reportFailure(this.openQueue().addEdits(unwrittenEdits.splice(0), this.metadata));
    }
    if (acknowledgedClientSeq) this.reportFailure(this.queue?.deleteEdits(acknowledgedClientSeq));
  }

  private async restoreQueues(claim: Promise<ClaimedQueue[]>): Promise<void> {
    const { signal } = this.controller;
    const timer = setTimeout(() => this.stopBlocking(), CLAIM_TIMEOUT_MS);
    const claimedQueues = new Set(await claim);
    clearTimeout(timer);
    try {
      for (const claimed of claimedQueues) {
        const author = claimed.metadata?.subject;
        if (author) await raceAbort(this.subjectKnown.promise, signal);
        if (canSendEdits(this.metadata.subject, author)) continue;
        claimedQueues.delete(claimed);
        claimed.queue.release();
      }
      signal.throwIfAborted();
      await this.sendQueues([...claimedQueues], signal);
      this.isRestoring = false;
      this.stopBlocking();
    } catch (error) {
      this.listener.handleRefusal(error as BivaneError);
    } finally {
      for (const { queue } of claimedQueues) queue.release();
    }
  }

  private async sendQueues(claimedQueues: ClaimedQueue[], signal: AbortSignal): Promise<void> {
    const adoptedQueues = new Map<EditQueue, Promise<void>>();
    for (const { queue, clientId, edits } of claimedQueues) {
      const saved = this.listener.handleRestored({ clientId, edits });
      if (saved) adoptedQueues.set(queue, saved);
      else this.restoredCount += edits.length;
      this.listener.handleProgress();
    }
    for (const claimed of claimedQueues.filter(({ queue }) => !adoptedQueues.has(queue))) {
      try {
        await this.storedEdits.resendQueue(this.name.documentId, claimed, signal);
        this.reportFailure(claimed.queue.deleteEdits(Infinity));
      } catch (error) {
        // No later attempt can succeed, so this error would end every session of the document.
        if (!hasErrorCode(error, "client_expired")) throw error;
        this.listener.handleWarning(error);
      }
      this.restoredCount -= claimed.edits.length;
    }
    this.stopBlocking();
    for (const [queue, saved] of adoptedQueues) {
      await raceAbort(saved, signal);
      this.reportFailure(queue.deleteEdits(Infinity));
    }
  }

  private stopBlocking(): void {
    this.isBlocking = false;
    this.listener.handleProgress();
  }

  private reportFailure(operation?: Promise<unknown>): void {
    operation?.catch((cause: unknown) => this.listener.handleWarning(createStoreError(cause)));
  }
}
