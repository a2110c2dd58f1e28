import { raceAbort, sleep } from "./async.ts";
import type {
  ClaimedQueue,
  EditQueue,
  EditStore,
  QueueMetadata,
  QueueName,
  YjsSettings,
} from "./edit-store.ts";
import { BivaneError, createStoreError, hasErrorCode } from "./errors.ts";
import { MemoryEditStore } from "./memory-store.ts";
import type { PendingEdit } from "./outbox.ts";
import type { ResendContext, ResendJob } from "./resend-job.ts";
import { resendQueue } from "./resend.ts";
import { canSendEdits } from "./subject.ts";

/** Another tab can close at any time, and nothing tells this one. */
const SCAN_INTERVAL_MS = 2000;
/** A queue that could not be sent is tried again at doubling intervals, up to this one. */
const MAX_RETRY_INTERVAL_MS = 600_000;
export const FIRST_RETRY_INTERVAL_MS = SCAN_INTERVAL_MS;

export function getNextRetryIntervalMs(intervalMs: number): number {
  return Math.min(2 * intervalMs, MAX_RETRY_INTERVAL_MS);
}

/** When the background may try a queue again, and the interval after that attempt. */
interface Retry {
  documentId: string;
  dueAt: number;
  intervalMs: number;
}

type ReportFailure = (cause: unknown) => void;

/** The options of StoredEdits.resendQueues. */
export interface ResendOptions extends Pick<ResendJob, "isBackground"> {
  signal: AbortSignal;
  /** `claimed` is saved, or with `error` stays in the store. */
  handleResult(claimed: ClaimedQueue, error?: BivaneError): void;
  /** Receives the failures that an attempt retries or continues after. */
  reportWarning: (error: BivaneError) => void;
}

/** What StoredEdits uses of its Client. */
export interface StoredEditsContext extends ResendContext {
  subject: string;
  fetchToken(documentId: string): Promise<string>;
  /** Returns the URLs of the nodes that the client knows. */
  listUrls(): string[];
  /** Returns the URLs of every node that the connected node knows. */
  fetchClusterUrls(signal: AbortSignal): Promise<string[]>;
  reportWarning(error: Error): void;
}

/** Shares an EditStore among a client's sessions, and sends the edits that no session holds. */
export class StoredEdits {
  /** The last operation on each document's queues, while one is running. */
  private readonly operations = new Map<string, Promise<unknown>>();
  /** The documents whose edits are being sent in the background. */
  private readonly jobs = new Map<string, AbortController>();
  /** When each queue of the last scan may be tried again. */
  private retries = new Map<string, Retry>();
  /**
   * Takes the updates of a YjsProvider that `store` cannot. Other edits never go there: an application without a store
   * submits them again itself, which would apply them twice.
   */
  private readonly memory = new MemoryEditStore();
  /** By document ID, the client IDs of the queues that this client's sessions have left in the store, until they are saved. */
  private readonly releasedClientIds = new Map<string, Set<string>>();

  constructor(
    private readonly store: EditStore | null,
    private readonly context: StoredEditsContext,
  ) {}

  /** Reports whether the edits of a session with `yjs` are stored. */
  canStore(yjs?: YjsSettings): boolean {
    return !!this.store || !!yjs;
  }

  createQueue({ documentId, clientId }: QueueName): EditQueue {
    return (this.store ?? this.memory).createQueue(documentId, clientId);
  }

  /**
   * Keeps the last `edits` of the queue `closed`, which the store has refused, for as long as the client exists.
   * They stay guarded against an unload until they are deleted.
   */
  keepInMemory(
    name: QueueName,
    closed: EditQueue,
    edits: PendingEdit[],
    metadata: QueueMetadata,
  ): void {
    if (!metadata.yjs) return;
    const guardEdits = (kept: PendingEdit[]) => closed.guardEdits?.(kept, metadata);
    const queue = this.memory.createQueue(name.documentId, name.clientId, guardEdits);
    void queue.addEdits(edits, { ...metadata, isUnwritten: true });
    queue.release();
  }

  /** Takes note that a session has released its queue with edits in it. */
  recordRelease({ documentId, clientId }: QueueName): void {
    const clientIds = this.releasedClientIds.get(documentId) ?? new Set();
    this.releasedClientIds.set(documentId, clientIds.add(clientId));
  }

  /** Reports whether the store is known to have unsaved edits of `documentId`, even if it cannot be read. */
  hasReleasedQueues(documentId: string): boolean {
    return this.releasedClientIds.has(documentId) || !!this.store?.hasKnownEdits?.(documentId);
  }

  /** Deletes the saved edits of `claimed`. It keeps later ones, because an unloading page's copies reach other tabs late. */
  deleteClaimedEdits(documentId: string, { queue, clientId, edits }: ClaimedQueue): Promise<void> {
    this.forgetReleases(documentId, (releasedId) => releasedId === clientId);
    return queue.deleteEdits(edits.at(-1)?.clientSeq ?? 0);
  }

  /** Sends stored edits until `signal` aborts. Call it for each connection. */
  async sendInBackground(signal: AbortSignal): Promise<void> {
    let hasFailed = false;
    const reportFailure = (cause: unknown) => {
      if (!hasFailed) this.context.reportWarning(createStoreError(cause));
      hasFailed = true;
    };
    while (!signal.aborted) {
      await this.scanStore(signal, reportFailure);
      await sleep(SCAN_INTERVAL_MS, signal).catch(() => {});
    }
  }

  /** Claims the queues of `documentId` for a session, which has priority over the background. */
  claimQueues(
    documentId: string,
    signal: AbortSignal,
    reportFailure: ReportFailure,
  ): Promise<ClaimedQueue[]> {
    this.jobs.get(documentId)?.abort();
    return this.runInOrder(documentId, async () =>
      hasErrorCode(signal.reason, "closed") ? [] : this.claimAllQueues(documentId, reportFailure),
    );
  }

  /** Passes each queue of the user that no session writes to `visit`, and interrupts the attempts to send them. */
  async visitQueues(
    documentId: string | undefined,
    visit: (documentId: string, claimed: ClaimedQueue) => void | Promise<void>,
  ): Promise<void> {
    const throwFailure = (cause: unknown) => {
      throw createStoreError(cause);
    };
    const busyIds = [...this.jobs.keys(), ...this.operations.keys()];
    // A session that has just closed releases its claims in later microtasks.
    await sleep(0);
    const listedIds = (await this.listAllQueues(throwFailure)).map((name) => name.documentId);
    for (const id of documentId === undefined
      ? new Set([...busyIds, ...listedIds])
      : [documentId]) {
      this.jobs.get(id)?.abort();
      await this.runInOrder(id, async () => {
        const claimedQueues = await this.claimAllQueues(id, throwFailure);
        try {
          for (const claimed of claimedQueues) {
            if (canSendEdits(this.context.subject, claimed.metadata?.subject))
              await visit(id, claimed);
          }
        } finally {
          for (const { queue } of claimedQueues) queue.release();
        }
      });
    }
  }

  /** Sends `claimedQueues` in order, and deletes the saved ones. */
  async resendQueues(
    documentId: string,
    claimedQueues: ClaimedQueue[],
    options: ResendOptions,
  ): Promise<void> {
    const { signal, reportWarning, isBackground } = options;
    const failedQueues: ResendJob["failedQueues"] = [];
    for (const claimed of claimedQueues) {
      signal.throwIfAborted();
      const job = {
        ...claimed,
        context: this.context,
        documentId,
        signal,
        reportWarning,
        isBackground,
        failedQueues,
      };
      try {
        await resendQueue(job);
      } catch (error) {
        signal.throwIfAborted();
        claimed.metadata = job.metadata;
        failedQueues.push({ claimed, error });
        options.handleResult(
          claimed,
          error instanceof BivaneError ? error : createStoreError(error),
        );
        continue;
      }
      this.deleteClaimedEdits(documentId, claimed).catch((cause) =>
        reportWarning(createStoreError(cause)),
      );
      options.handleResult(claimed);
    }
  }

  /** Erases every user's edits of the deleted document `documentId`. */
  eraseDocument(documentId: string): Promise<void> {
    return this.runInOrder(documentId, async () => {
      const erasures = (await this.claimAllQueues(documentId, this.reportFailure)).map(
        ({ queue }) => queue.deleteEdits(Infinity).finally(() => queue.release()),
      );
      await Promise.all(erasures);
    }).catch(this.reportFailure);
  }

  /** Runs `operation` after the earlier ones on `documentId`, so that they do not race for locks. */
  runInOrder<T>(documentId: string, operation: () => Promise<T>): Promise<T> {
    const result = this.operations.get(documentId)?.then(operation) ?? operation();
    const settled = Promise.allSettled([result]).then(() => {
      if (this.operations.get(documentId) === settled) this.operations.delete(documentId);
    });
    this.operations.set(documentId, settled);
    return result;
  }

  private readonly reportFailure = (cause: unknown): void =>
    this.context.reportWarning(createStoreError(cause));

  /** A failure of the store does not hide the queues in memory. */
  private async claimAllQueues(
    documentId: string,
    reportFailure: ReportFailure,
  ): Promise<ClaimedQueue[]> {
    const stored = await this.store?.claimQueues(documentId).catch(reportFailure);
    const claimedQueues = [...(stored ?? []), ...(await this.memory.claimQueues(documentId))];
    // Another tab may have sent or discarded a queue.
    if (stored || !this.store)
      this.forgetReleases(
        documentId,
        (id) => !claimedQueues.some(({ clientId }) => clientId === id),
      );
    return claimedQueues;
  }

  private forgetReleases(documentId: string, isGone: (clientId: string) => boolean): void {
    const clientIds = [...(this.releasedClientIds.get(documentId) ?? [])].filter(
      (id) => !isGone(id),
    );
    if (clientIds.length > 0) this.releasedClientIds.set(documentId, new Set(clientIds));
    else this.releasedClientIds.delete(documentId);
  }

  private async listAllQueues(reportFailure: ReportFailure): Promise<QueueName[]> {
    const stored = await this.store?.listQueues?.().catch(reportFailure);
    return [...(stored ?? []), ...(await this.memory.listQueues())];
  }

  private async scanStore(signal: AbortSignal, reportFailure: ReportFailure): Promise<void> {
    // The listing omits the queues that a job has claimed, and they must keep their intervals.
    const busyIds = new Set(this.jobs.keys());
    const queues = await this.listAllQueues(reportFailure);
    if (signal.aborted) return;
    const previousRetries = this.retries;
    this.retries = new Map(
      [...previousRetries].filter(([, { documentId }]) => busyIds.has(documentId)),
    );
    const now = performance.now();
    const dueRetriesById = new Map<string, Retry[]>();
    for (const { documentId, clientId } of queues) {
      const key = JSON.stringify([documentId, clientId]);
      const retry = previousRetries.get(key) ?? {
        documentId,
        dueAt: now,
        intervalMs: FIRST_RETRY_INTERVAL_MS,
      };
      this.retries.set(key, retry);
      if (retry.dueAt > now || this.jobs.has(documentId)) continue;
      dueRetriesById.set(documentId, [...(dueRetriesById.get(documentId) ?? []), retry]);
    }
    for (const [documentId, retries] of dueRetriesById)
      void this.runJob(documentId, retries, signal);
  }

  /** Makes one attempt, and then delays the next of `retries` unless a disconnect has aborted it. */
  private async runJob(
    documentId: string,
    retries: Retry[],
    connectionSignal: AbortSignal,
  ): Promise<void> {
    const startedAt = performance.now();
    const controller = new AbortController();
    const { signal } = controller;
    // A disconnected client releases the queues, because another tab may still be connected.
    connectionSignal.addEventListener("abort", () => controller.abort(), { signal });
    this.jobs.set(documentId, controller);
    try {
      await this.runInOrder(documentId, () => this.sendDocument(documentId, signal));
    } catch (error) {
      if (hasErrorCode(error, "token_unavailable")) this.resetRetries(documentId);
      if (hasErrorCode(error, "deleted")) await this.eraseDocument(documentId);
      else if (!signal.aborted) this.context.reportWarning(error as Error);
    } finally {
      for (const retry of connectionSignal.aborted ? [] : retries) {
        retry.dueAt = startedAt + retry.intervalMs;
        retry.intervalMs = getNextRetryIntervalMs(retry.intervalMs);
      }
      this.jobs.delete(documentId);
      controller.abort();
    }
  }

  private resetRetries(documentId: string): void {
    for (const [key, retry] of this.retries) {
      if (retry.documentId === documentId) this.retries.delete(key);
    }
  }

  private async sendDocument(documentId: string, signal: AbortSignal): Promise<void> {
    // Without a token, the queues stay free for another tab.
    await raceAbort(this.context.fetchToken(documentId), signal);
    const claimedQueues = await this.claimAllQueues(documentId, this.reportFailure);
    try {
      const ownQueues: ClaimedQueue[] = [];
      for (const claimed of claimedQueues) {
        const { metadata = {} } = claimed;
        if (!canSendEdits(this.context.subject, metadata.subject)) {
          // Another user's edits are erased too if the document was deleted.
          await this.fetchHistoryId(documentId, signal);
        } else if (await this.isSameCluster(documentId, metadata, signal)) {
          ownQueues.push(claimed);
        } else {
          const message = `stored edits of "${documentId}" are for ${metadata.url}, which is not a known node of this cluster`;
          this.context.reportWarning(new BivaneError("other_cluster", message));
        }
      }
      const reportWarning = (error: BivaneError) => this.context.reportWarning(error);
      const handleResult = (_: ClaimedQueue, error?: BivaneError) => {
        if (hasErrorCode(error, "deleted")) throw error;
        if (error) reportWarning(error);
      };
      const options = { signal, handleResult, reportWarning, isBackground: true };
      await this.resendQueues(documentId, ownQueues, options);
    } finally {
      for (const { queue } of claimedQueues) queue.release();
    }
  }

  /** Clients of several clusters may share a store, and none may take another's edits. */
  private async isSameCluster(
    documentId: string,
    { url, otherUrls = [], historyId }: QueueMetadata,
    signal: AbortSignal,
  ): Promise<boolean> {
    const isQueueUrl = (candidate: string) => candidate === url || otherUrls.includes(candidate);
    return (
      !url ||
      this.context.listUrls().some(isQueueUrl) ||
      (await this.fetchHistoryId(documentId, signal)) === historyId ||
      (await this.context.fetchClusterUrls(signal)).some(isQueueUrl)
    );
  }

  /** Returns 0 if `documentId` cannot be opened, and throws if it was deleted. */
  private async fetchHistoryId(documentId: string, signal: AbortSignal): Promise<number> {
    const session = this.context.openSession(documentId, { readOnly: true, skipHistory: true }, {});
    try {
      await raceAbort(session.waitSynced(), signal);
    } catch (error) {
      if (hasErrorCode(error, "deleted")) throw error;
    } finally {
      session.close();
    }
    return session.historyId;
  }
}
