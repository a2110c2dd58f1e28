import type * as Y from "yjs";
import { hasErrorCode, type BivaneError } from "../errors.ts";
import { MAX_BYTES_BEFORE_TOKEN } from "../outbox.ts";
import type { Session } from "../session.ts";
import type { ChangeTracker } from "./change-tracker.ts";
import { Changes } from "./id-set.ts";
import { encodeChanges, type Update } from "./updates.ts";

/** A refused upload is tried again when deletions have paused for this long. It costs a compaction. */
const DELETION_DEBOUNCE_MS = 1000;
/** It is also tried at this interval, because a subscriber is not told of snapshots. */
const RETRY_INTERVAL_MS = 300_000;

/**
 * "appending": each update is an edit of the session.
 * "upload-due" and "uploading": the queue is too large for that, or the document has refused an
 * edit, so all of the queue goes in one request, and later updates wait.
 * "refused": the upload was refused too. Deletions wait as well, because one that overtook an insertion
 * could leave its parent empty, and an editor would delete that. A node judges the next upload by the
 * size that the document has with all of it.
 */
type Phase = "appending" | "upload-due" | "uploading" | "refused";

interface AppendedUpdate extends Update {
  /** The index of the first queued update that it contains. */
  firstIndex: number;
}

/** The provider that an UpdateSender works for. */
export interface UpdateSenderListener {
  /** Returns the seq of handleStored. */
  uploadUpdate(data: Uint8Array, signal: AbortSignal): Promise<number | undefined>;
  /** Yjs has thrown `cause` when it encoded the queue again, as for a value that was modified since. */
  handleEncodingFailure(cause: unknown): void;
  /** The edits up to `seq` hold `update`. A node of release 0.3.0 names no seq for an upload. */
  handleStored(update: Update, seq?: number): void;
  /** An upload has ended, with `refusal` if it failed. */
  handleUploadResult(refusal?: BivaneError): void;
}

/** Sends the queue of a ChangeTracker. No failure removes anything from that queue. */
export class UpdateSender {
  /** Why the last upload failed, until the queue has been sent. */
  refusal?: BivaneError;
  private phase: Phase = "appending";
  /** The index of the first queued update that was neither sent nor skipped. */
  private nextIndex = 0;
  /** The updates of the session's pending edits, by client_seq. */
  private readonly appendedUpdates = new Map<number, AppendedUpdate>();
  private deletionCount = 0;
  private uploadController?: AbortController;
  private retryTimer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly doc: Y.Doc,
    private readonly session: Session,
    private readonly tracker: ChangeTracker,
    private readonly listener: UpdateSenderListener,
  ) {
    session.on("ack", ({ clientSeq, seq }) => {
      const update = this.appendedUpdates.get(clientSeq);
      this.appendedUpdates.delete(clientSeq);
      if (update) this.recordStored(update, seq);
    });
  }

  /** Sends what the phase allows. The session's "state" event calls it again from within. */
  sendUpdates(): void {
    const { tracker, session } = this;
    this.nextIndex = Math.max(this.nextIndex, tracker.savedCount);
    if (tracker.isSaved) this.refusal = undefined;
    if (this.phase === "refused" && tracker.isSaved) this.setPhase("appending");
    for (let update; this.phase === "appending" && (update = tracker.getUpdate(this.nextIndex));) {
      if (session.state.error) break;
      const firstIndex = this.nextIndex;
      if (update.isNew) {
        this.nextIndex++;
        this.appendUpdate({ ...update, firstIndex });
      } else if (session.state.isSynced) {
        // Only the sync shows which part of a cache or of restored edits the document lacks.
        const merged = this.mergeQueue(firstIndex);
        if (!merged) break;
        this.appendUpdate({ ...merged, firstIndex });
      } else {
        break;
      }
    }
    if (this.phase === "upload-due" && session.state.isSynced) void this.uploadQueue();
  }

  /** Takes note that content was deleted, here or by another editor. */
  handleDeletion(): void {
    this.deletionCount++;
    if (this.phase === "refused") this.scheduleRetry(DELETION_DEBOUNCE_MS);
  }

  /**
   * Takes back the edits that have waited for a connection, if one deletes what another inserts. They are merged
   * at the sync, so that the deleted content never leaves the device.
   */
  withdrawDeletedContent(): void {
    const { appendedUpdates } = this;
    if (this.phase !== "appending") return;
    this.session.withdrawUnsentEdits((clientSeqs) => {
      // The application may have submitted edits to the session itself.
      if (!clientSeqs.every((clientSeq) => appendedUpdates.has(clientSeq))) return false;
      const changes = new Changes();
      for (const clientSeq of clientSeqs) changes.addAll(appendedUpdates.get(clientSeq)!.changes);
      if (changes.insertions.intersect(changes.deletions).isEmpty) return false;
      const { firstIndex } = appendedUpdates.get(clientSeqs[0]!)!;
      this.nextIndex = Math.max(firstIndex, this.tracker.savedCount);
      const firstUpdate = this.tracker.getUpdate(this.nextIndex);
      if (firstUpdate) firstUpdate.isNew = false;
      for (const clientSeq of clientSeqs) appendedUpdates.delete(clientSeq);
      return true;
    });
  }

  /** See EditSource.handleRestart. */
  handleRestart(reason: BivaneError): void {
    this.appendedUpdates.clear();
    if (reason.code === "history_lost") {
      this.nextIndex = 0;
      this.setPhase("appending");
    } else if (this.phase === "appending") {
      this.setPhase("upload-due");
    }
  }

  stop(): void {
    this.uploadController?.abort();
    clearTimeout(this.retryTimer);
  }

  private setPhase(phase: Phase): void {
    this.stop();
    this.phase = phase;
    if (phase === "appending") this.refusal = undefined;
  }

  private appendUpdate({ data, changes, firstIndex }: AppendedUpdate): void {
    if (changes.isEmpty) return;
    // The token of an upload is checked only at its start, so it can take any time.
    if (data.length > MAX_BYTES_BEFORE_TOKEN) return this.setPhase("upload-due");
    try {
      this.appendedUpdates.set(this.session.submit(data), { data, changes, firstIndex });
    } catch (error) {
      if (!hasErrorCode(error, "edit_too_large", "too_many_pending_edits")) throw error;
      this.setPhase("upload-due");
    }
  }

  /** Returns what the document lacks of the updates from `firstIndex` on, and marks them as sent. */
  private mergeQueue(firstIndex: number): Update | undefined {
    const { tracker, doc } = this;
    const changes = new Changes();
    for (let index = firstIndex, update; (update = tracker.getUpdate(index)); index++) {
      changes.addAll(tracker.omitStored(update.changes));
    }
    try {
      const data = encodeChanges(doc, changes);
      this.nextIndex = tracker.queuedCount;
      return { data, changes };
    } catch (cause) {
      this.listener.handleEncodingFailure(cause);
      return undefined;
    }
  }

  private async uploadQueue(): Promise<void> {
    this.setPhase("uploading");
    const { signal } = (this.uploadController = new AbortController());
    const update = this.mergeQueue(this.tracker.savedCount);
    if (!update) return;
    const { deletionCount } = this;
    try {
      const seq = update.changes.isEmpty
        ? 0
        : await this.listener.uploadUpdate(update.data, signal);
      if (signal.aborted) return;
      this.recordStored(update, seq);
      this.setPhase("appending");
    } catch (error) {
      if (signal.aborted) return;
      this.setPhase("refused");
      this.refusal = error as BivaneError;
      const hasShrunk = this.deletionCount > deletionCount;
      this.scheduleRetry(hasShrunk ? DELETION_DEBOUNCE_MS : RETRY_INTERVAL_MS);
    }
    this.listener.handleUploadResult(this.refusal);
  }

  private scheduleRetry(delayMs: number): void {
    clearTimeout(this.retryTimer);
    this.retryTimer = setTimeout(() => {
      this.setPhase("upload-due");
      this.sendUpdates();
    }, delayMs);
  }

  private recordStored(update: Update, seq?: number): void {
    this.tracker.recordAcknowledged(update.changes);
    this.listener.handleStored(update, seq);
  }
}
