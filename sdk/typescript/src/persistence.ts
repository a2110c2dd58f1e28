import { Deferred, raceAbort, sleep } from "./async.ts";
import type { ClaimedQueue, QueueMetadata, QueueName, RestoredEdits } from "./edit-store.ts";
import { createStoreError, hasErrorCode, type BivaneError } from "./errors.ts";
import type { PendingEdit } from "./outbox.ts";
import type { Opened } from "./protocol.ts";
import { QueueWriter } from "./queue-writer.ts";
import {
  FIRST_RETRY_INTERVAL_MS,
  getNextRetryIntervalMs,
  type StoredEdits,
} from "./stored-edits.ts";
import { canSendEdits } from "./subject.ts";

/** A store that does not answer within this time has failed, and no longer delays the session's own edits. */
const CLAIM_TIMEOUT_MS = 15_000;
/** A queue that got one of these has expired or is another user's, and no longer counts as pending. */
const PERMANENT_ERROR_CODES = ["client_expired", "client_id_taken"];

/** The session that a Persistence works for. */
export interface PersistenceListener {
  /** If the session sends `restored` itself, it returns a promise that resolves when it is saved. */
  handleRestored(restored: RestoredEdits, metadata?: QueueMetadata): Promise<void> | undefined;
  /** See EditSource.mergeEdits. */
  mergeEdits: (edits: PendingEdit[]) => PendingEdit[];
  /** `isBlocking`, `isReading`, `isRestoring`, `restoredCount` or `refusal` changed. */
  handleProgress(): void;
  handleWarning(error: BivaneError): void;
}

/** Stores the pending edits of one session, and sends those that its user's earlier sessions left. */
export class Persistence {
  /** The session has ended before it could take the queues that it had claimed. */
  hasUnreadQueues = false;
  /** Resolves when the first claim has passed its queues to the listener, or has failed. */
  readonly firstClaim = new Deferred();
  /** The number of restored edits that this object is sending. */
  restoredCount = 0;
  /** The errors of the restored queues whose last attempt has failed. */
  private readonly refusals = new Map<ClaimedQueue, BivaneError>();
  private readonly writer: QueueWriter;
  private readonly controller = new AbortController();
  /** The claims for which isBlocking and isRestoring hold. */
  private readonly blockingClaims = new Set<object>();
  private readonly restoringClaims = new Set<object>();
  /** The claims for which isReading holds. */
  private readonly unansweredClaims = new Set<object>();
  /** Identifies the queues that earlier claims have taken. */
  private readonly takenQueues = new Set<string>();

  constructor(
    private readonly storedEdits: StoredEdits,
    readonly name: QueueName,
    metadata: QueueMetadata,
    private readonly listener: PersistenceListener,
    /** Aborts when the client closes. */
    private readonly closeSignal: AbortSignal,
  ) {
    this.writer = new QueueWriter(metadata, {
      createQueue: () => storedEdits.createQueue(name),
      handleUnwritten: (queue, edits) =>
        storedEdits.keepInMemory(name, queue, edits, this.writer.metadata),
      mergeEdits: listener.mergeEdits,
      reportFailure: this.reportFailure,
    });
    this.takeReleasedQueues();
  }

  /** Restored edits are older than the session's own, which must wait. */
  get isBlocking(): boolean {
    return this.blockingClaims.size > 0;
  }

  /** The store has not answered a claim. Neither a timeout nor the end of the session changes that. */
  get isReading(): boolean {
    return this.unansweredClaims.size > 0;
  }

  /** The store may hold edits of earlier sessions that have no ack, and that the session has not adopted. */
  get isRestoring(): boolean {
    return this.restoringClaims.size > 0;
  }

  /** Takes the queues that other sessions of the document have released since the last call, or are releasing. */
  takeReleasedQueues(): void {
    if (!this.controller.signal.aborted) void this.restoreQueues(this.controller.signal);
  }

  /** Why some restored edits are not saved. */
  get refusal(): BivaneError | undefined {
    return this.refusals.values().next().value;
  }

  /** See QueueMetadata.knownSeq. */
  get isWritingKnownSeq(): boolean {
    return this.writer.isWritingKnownSeq;
  }

  /**
   * Stores `edit`. After close, it starts a new queue, which the next close or that of the client releases. A closed
   * client starts none, because the application may have discarded its stored edits.
   */
  recordEdit(edit: PendingEdit): void {
    if (this.controller.signal.aborted) {
      if (this.closeSignal.aborted) return;
      this.closeSignal.addEventListener("abort", this.releaseQueue);
    }
    this.writer.recordEdit(edit);
  }

  recordAck(clientSeq: number): void {
    this.writer.recordAck(clientSeq);
    this.writer.setMetadata("ownsClientSeqs", true);
  }

  recordStateDigest(stateDigest: string, yjsClientId: number): void {
    this.writer.setMetadata("yjsClientId", yjsClientId);
    this.writer.setMetadata("stateDigest", stateDigest);
  }

  recordResidency(label: string): void {
    this.writer.setMetadata("residency", label);
  }

  /** See QueueMetadata.adoptedClientIds. */
  recordAdoption(clientId: string): void {
    const { adoptedClientIds = [] } = this.writer.metadata;
    this.writer.setMetadata("adoptedClientIds", [...adoptedClientIds, clientId]);
  }

  recordOpened({ historyId, seq }: Opened): void {
    this.writer.setMetadata("historyId", historyId);
    this.writer.setMetadata("knownSeq", this.writer.metadata.knownSeq ?? seq);
  }

  /** Releases the queues. */
  close(reason: BivaneError): void {
    this.controller.abort(reason);
    this.releaseQueue();
  }

  private readonly releaseQueue = (): void => {
    const { storedEdits, name, writer } = this;
    this.closeSignal.removeEventListener("abort", this.releaseQueue);
    void storedEdits.runInOrder(name.documentId, async () => {
      await writer.releaseQueue();
      if (writer.hasStoredEdits) storedEdits.recordRelease(name);
    });
  };

  private async claimQueues(
    claim: object,
    signal: AbortSignal,
    retryIntervalMs: number,
  ): Promise<ClaimedQueue[]> {
    const timer = setTimeout(() => {
      this.reportFailure(`claimQueues has no result after ${CLAIM_TIMEOUT_MS} ms`);
      this.stopBlocking(claim);
    }, CLAIM_TIMEOUT_MS);
    const cancelTimer = () => clearTimeout(timer);
    signal.addEventListener("abort", cancelTimer);
    const handleFailure = (cause: unknown) => {
      // A store that has never worked has nothing to wait for.
      if (this.storedEdits.hasReleasedQueues(this.name.documentId))
        void this.repeatClaim(signal, retryIntervalMs);
      this.reportFailure(cause);
    };
    try {
      return await this.storedEdits.claimQueues(this.name.documentId, signal, handleFailure);
    } catch (cause) {
      handleFailure(cause);
      return [];
    } finally {
      cancelTimer();
      signal.removeEventListener("abort", cancelTimer);
    }
  }

  /** Keeps `isRestoring` true until the claim that follows `intervalMs`. */
  private async repeatClaim(signal: AbortSignal, intervalMs: number): Promise<void> {
    const claim = {};
    this.restoringClaims.add(claim);
    await sleep(intervalMs, signal).catch(() => {});
    if (signal.aborted) return;
    void this.restoreQueues(signal, getNextRetryIntervalMs(intervalMs));
    this.restoringClaims.delete(claim);
  }

  private async restoreQueues(
    signal: AbortSignal,
    retryIntervalMs = FIRST_RETRY_INTERVAL_MS,
  ): Promise<void> {
    const claim = {};
    this.blockingClaims.add(claim);
    this.restoringClaims.add(claim);
    this.unansweredClaims.add(claim);
    const takenQueues = new Set<string>();
    const claimedQueues = (await this.claimQueues(claim, signal, retryIntervalMs)).filter(
      (claimed) => {
        const key = `${claimed.edits.at(-1)?.clientSeq}/${claimed.clientId}`;
        const isOwn = canSendEdits(this.writer.metadata.subject!, claimed.metadata?.subject);
        if (isOwn && !this.takenQueues.has(key)) return takenQueues.add(key);
        claimed.queue.release();
        return false;
      },
    );
    for (const key of takenQueues) this.takenQueues.add(key);
    this.unansweredClaims.delete(claim);
    this.firstClaim.resolve();
    try {
      signal.throwIfAborted();
      await this.sendQueues(claim, claimedQueues, signal);
    } catch (error) {
      if (!signal.aborted) throw error;
      this.hasUnreadQueues ||= this.blockingClaims.has(claim) && claimedQueues.length > 0;
      this.listener.handleProgress();
    } finally {
      for (const { queue } of claimedQueues) queue.release();
    }
  }

  private async sendQueues(
    claim: object,
    claimedQueues: ClaimedQueue[],
    signal: AbortSignal,
  ): Promise<void> {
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
    this.stopBlocking(claim);
    for (let intervalMs = FIRST_RETRY_INTERVAL_MS; unsentQueues.length > 0;) {
      await sleep(intervalMs, signal);
      intervalMs = getNextRetryIntervalMs(intervalMs);
      unsentQueues = await this.resendQueues(unsentQueues, signal);
    }
    this.restoringClaims.delete(claim);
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
    if (signal.aborted) return;
    this.storedEdits.deleteClaimedEdits(this.name.documentId, claimed).catch(this.reportFailure);
  }

  private stopBlocking(claim: object): void {
    this.blockingClaims.delete(claim);
    this.listener.handleProgress();
  }

  private readonly reportFailure = (cause: unknown): void => {
    this.listener.handleWarning(createStoreError(cause));
  };
}
