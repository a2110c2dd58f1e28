import { Deferred, raceAbort, sleep } from "./async.ts";
import type { ClaimedQueue, QueueMetadata, QueueName } from "./edit-store.ts";
import { createStoreError, hasErrorCode, type BivaneError } from "./errors.ts";
import type { PendingEdit } from "./outbox.ts";
import type { Opened } from "./protocol.ts";
import { QueueWriter } from "./queue-writer.ts";
import {
  deleteClaimedEdits,
  FIRST_RETRY_INTERVAL_MS,
  getNextRetryIntervalMs,
  type StoredEdits,
} from "./stored-edits.ts";
import { canSendEdits } from "./subject.ts";

/**
 * A store that does not answer within this time has failed, and no longer delays the session's own
 * edits. A claim may first wait 10 s for the token of a closed session.
 */
const CLAIM_TIMEOUT_MS = 15_000;
/** A queue that got one of these has expired or is another user's, and no longer counts as pending. */
const PERMANENT_ERROR_CODES = ["client_expired", "client_id_taken"];

/** Edits that an earlier session of the document stored and never got an ack for. */
export interface RestoredEdits {
  clientId: string;
  edits: PendingEdit[];
}

/** The session that a Persistence works for. */
export interface PersistenceListener {
  /** If the session sends `restored` itself, it returns a promise that resolves when it is saved. */
  handleRestored(restored: RestoredEdits, metadata?: QueueMetadata): Promise<void> | undefined;
  /** See EditSource.mergeEdits. */
  mergeEdits: (edits: PendingEdit[]) => PendingEdit[];
  /** `isBlocking`, `isRestoring`, `restoredCount` or `refusal` changed. */
  handleProgress(): void;
  /** An edit of the session is being stored. */
  handleEdit(): void;
  handleWarning(error: BivaneError): void;
}

/** Stores the pending edits of one session, and sends those that its user's earlier sessions left. */
export class Persistence {
  /** Restored edits are older than the session's own, which must wait. */
  isBlocking = true;
  /** The store may hold edits of earlier sessions that have no ack, and that the session has not adopted. */
  isRestoring = true;
  /** The session has ended before it could take the queues that it had claimed. */
  hasUnreadQueues = false;
  /** The number of restored edits that this object is sending. */
  restoredCount = 0;
  /** The errors of the restored queues whose last attempt has failed. */
  private readonly refusals = new Map<ClaimedQueue, BivaneError>();
  private readonly writer: QueueWriter;
  private readonly controller = new AbortController();
  private readonly subjectKnown = new Deferred();

  constructor(
    private readonly storedEdits: StoredEdits,
    readonly name: QueueName,
    metadata: QueueMetadata,
    private readonly listener: PersistenceListener,
  ) {
    this.writer = new QueueWriter(metadata, {
      createQueue: () => storedEdits.store.createQueue(name.documentId, name.clientId),
      mergeEdits: listener.mergeEdits,
      reportFailure: this.reportFailure,
    });
    if (metadata.subject !== undefined) this.subjectKnown.resolve();
    void this.restoreQueues(this.controller.signal);
  }

  /** Why some restored edits are not saved. */
  get refusal(): BivaneError | undefined {
    return this.refusals.values().next().value;
  }

  /** See QueueMetadata.knownSeq. */
  get isWritingKnownSeq(): boolean {
    return this.writer.isWritingKnownSeq;
  }

  /** Stores `edit`. After close, it starts a new queue, which the next close releases. */
  recordEdit(edit: PendingEdit): void {
    this.writer.recordEdit(edit);
    this.listener.handleEdit();
  }

  recordAck(clientSeq: number): void {
    this.writer.recordAck(clientSeq);
    this.writer.setMetadata("ownsClientSeqs", true);
  }

  recordStateDigest(stateDigest: string, yjsClientId: number): void {
    this.writer.setMetadata("yjsClientId", yjsClientId);
    this.writer.setMetadata("stateDigest", stateDigest);
  }

  /** See QueueMetadata.adoptedClientIds. */
  recordAdoption(clientId: string): void {
    const { adoptedClientIds = [] } = this.writer.metadata;
    this.writer.setMetadata("adoptedClientIds", [...adoptedClientIds, clientId]);
  }

  recordSubject(subject: string): void {
    this.writer.setMetadata("subject", subject);
    this.subjectKnown.resolve();
  }

  /** Attributes the session's own edits to `subject`. Only recordSubject unlocks that user's other edits. */
  presumeSubject(subject: string): void {
    this.writer.setMetadata("subject", subject);
  }

  recordOpened({ historyId, seq }: Opened): void {
    this.writer.setMetadata("historyId", historyId);
    this.writer.setMetadata("knownSeq", this.writer.metadata.knownSeq ?? seq);
  }

  /** Releases the queues. It first waits for `tokenRequest`, which may name their author. */
  close(reason: BivaneError, tokenRequest?: Promise<unknown>): void {
    this.controller.abort(reason);
    void this.storedEdits.runInOrder(this.name.documentId, async () => {
      if (tokenRequest) await tokenRequest.catch(() => {});
      await this.writer.releaseQueue();
    });
  }

  private async claimQueues(signal: AbortSignal): Promise<ClaimedQueue[]> {
    const timer = setTimeout(() => {
      this.reportFailure(`claimQueues has no result after ${CLAIM_TIMEOUT_MS} ms`);
      this.stopBlocking();
    }, CLAIM_TIMEOUT_MS);
    signal.addEventListener("abort", () => clearTimeout(timer));
    try {
      return await this.storedEdits.claimQueues(this.name.documentId, signal);
    } catch (cause) {
      this.reportFailure(cause);
      return [];
    } finally {
      clearTimeout(timer);
    }
  }

  private async restoreQueues(signal: AbortSignal): Promise<void> {
    const claimedQueues = new Set(await this.claimQueues(signal));
    try {
      for (const claimed of claimedQueues) {
        const author = claimed.metadata?.subject;
        if (author) await raceAbort(this.subjectKnown.promise, signal);
        if (canSendEdits(this.writer.metadata.subject, author)) continue;
        claimedQueues.delete(claimed);
        claimed.queue.release();
      }
      signal.throwIfAborted();
      await this.sendQueues([...claimedQueues], signal);
    } catch (error) {
      if (!signal.aborted) throw error;
      const { subject } = this.writer.metadata;
      const mayBeOwn = ({ metadata }: ClaimedQueue) =>
        subject === undefined || canSendEdits(subject, metadata?.subject);
      this.hasUnreadQueues = this.isBlocking && [...claimedQueues].some(mayBeOwn);
      if (this.hasUnreadQueues) this.listener.handleProgress();
    } finally {
      for (const { queue } of claimedQueues) queue.release();
    }
  }

  private async sendQueues(claimedQueues: ClaimedQueue[], signal: AbortSignal): Promise<void> {
    const adoptions: Promise<void>[] = [];
    let unsentQueues: ClaimedQueue[] = [];
    for (const claimed of claimedQueues) {
      const { clientId, edits, metadata } = claimed;
      const saved = this.listener.handleRestored({ clientId, edits }, metadata);
      if (saved) {
        this.recordAdoption(clientId);
        adoptions.push(saved.then(() => this.deleteQueue(claimed, signal)));
      } else {
        unsentQueues.push(claimed);
        this.restoredCount += edits.length;
      }
      this.listener.handleProgress();
    }
    unsentQueues = await this.resendQueues(unsentQueues, signal);
    // A refusal may last for ever, so the session's own edits do not wait for another attempt.
    this.stopBlocking();
    for (let intervalMs = FIRST_RETRY_INTERVAL_MS; unsentQueues.length > 0;) {
      await sleep(intervalMs, signal);
      intervalMs = getNextRetryIntervalMs(intervalMs);
      unsentQueues = await this.resendQueues(unsentQueues, signal);
    }
    this.isRestoring = false;
    this.listener.handleProgress();
    await raceAbort(Promise.all(adoptions), signal);
  }

  /** Makes one attempt to send `claimedQueues`, and returns those that a later attempt may save. */
  private async resendQueues(
    claimedQueues: ClaimedQueue[],
    signal: AbortSignal,
  ): Promise<ClaimedQueue[]> {
    const unsentQueues = new Set(claimedQueues);
    const handleResult = (claimed: ClaimedQueue, error?: BivaneError) => {
      // With "client_id_taken", the edits are another user's.
      if (error && error.code !== "client_id_taken") this.refusals.set(claimed, error);
      else this.refusals.delete(claimed);
      if (!error || hasErrorCode(error, ...PERMANENT_ERROR_CODES)) {
        unsentQueues.delete(claimed);
        this.restoredCount -= claimed.edits.length;
      }
      if (error) this.listener.handleWarning(error);
      this.listener.handleProgress();
    };
    const reportWarning = (error: BivaneError) => this.listener.handleWarning(error);
    const options = { signal, handleResult, reportWarning };
    await this.storedEdits.resendQueues(this.name.documentId, claimedQueues, options);
    return [...unsentQueues];
  }

  private deleteQueue(claimed: ClaimedQueue, signal: AbortSignal): void {
    // A closed session has released the queue.
    if (!signal.aborted) deleteClaimedEdits(claimed).catch(this.reportFailure);
  }

  private stopBlocking(): void {
    this.isBlocking = false;
    this.listener.handleProgress();
  }

  private readonly reportFailure = (cause: unknown): void => {
    this.listener.handleWarning(createStoreError(cause));
  };
}
