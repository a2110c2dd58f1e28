import type * as Y from "yjs";
import type { Persistence } from "../persistence.ts";
import { Changes } from "./id-set.ts";
import {
  computeStateDigest,
  encodeChanges,
  getDocumentChanges,
  omitImpliedDeletions,
  type Update,
} from "./updates.ts";

/** An update that is in the local store, and that the document may lack. */
export interface QueuedUpdate extends Update {
  /** A local transaction has just created it, so the document has no part of it. */
  isNew: boolean;
  /** Called when the document has this update and every earlier one. */
  handleSaved?: () => void;
}

/**
 * Compares a Y.Doc with the stored document. Every change of the Y.Doc, whatever its origin, is in
 * `stored`, `queued` or `unqueued`, or is implied by those.
 */
export class ChangeTracker {
  /** The number of updates that were ever queued, and of those that have left the queue. */
  queuedCount = 0;
  savedCount = 0;
  /** What pages and acks have shown the document's current history to contain. */
  private stored = new Changes();
  /** What has an ack, until a sync shows that the document had no other content with its IDs. */
  private unverified = new Changes();
  /** The union of the updates that were queued since the queue was last empty. */
  private queued = new Changes();
  private unqueued = new Changes();
  private readonly queue = new Map<number, QueuedUpdate>();

  constructor(
    private readonly doc: Y.Doc,
    private readonly persistence?: Pick<
      Persistence,
      "recordEdit" | "recordAck" | "recordStateDigest"
    >,
  ) {}

  get isSaved(): boolean {
    return this.queue.size === 0 && this.unqueued.isEmpty;
  }

  listUpdates(): QueuedUpdate[] {
    return [...this.queue.values()];
  }

  /** Returns the queued update with `index`, which counts from 0, unless it is saved. */
  getUpdate(index: number): QueuedUpdate | undefined {
    return this.queue.get(index);
  }

  /** Returns the part of `changes` that the document lacks. */
  omitStored(changes: Changes): Changes {
    return changes.subtract(this.stored);
  }

  /** Takes note of `changes` to the Y.Doc. */
  recordChanges(changes: Changes): void {
    this.unqueued.addAll(this.omitStored(changes).subtract(this.queued));
  }

  /** Takes note that the document contains `changes`. */
  recordStored(changes: Changes): void {
    this.stored.addAll(changes);
  }

  /** Takes note that the document has accepted an update with `changes`. */
  recordAcknowledged(changes: Changes): void {
    this.unverified.addAll(changes);
  }

  /** Takes note that the Y.Doc has received all of the document. */
  recordSynced(): void {
    this.stored.addAll(this.unverified);
    this.unverified = new Changes();
  }

  /** Forgets what is stored, because a restore or a revival may have lost any of it. */
  resetHistory(): void {
    this.stored = new Changes();
    this.unverified = new Changes();
    this.queued = new Changes();
    for (const update of this.queue.values()) {
      update.isNew = false;
      this.queued.addAll(update.changes);
    }
    this.recordChanges(getDocumentChanges(this.doc));
  }

  /** Removes the updates that the document contains from the start of the queue. */
  releaseSavedUpdates(): void {
    for (let update; (update = this.queue.get(this.savedCount));) {
      update.changes = this.omitStored(update.changes);
      if (!update.changes.isEmpty) return;
      this.queue.delete(this.savedCount++);
      if (this.queue.size === 0) this.queued = new Changes();
      update.handleSaved?.();
    }
  }

  /** Reduces the unqueued changes to those that the document needs. */
  pruneChanges(): void {
    if (this.unqueued.isEmpty) return;
    const missing = this.omitStored(this.unqueued).subtract(this.queued);
    // Implied deletions are sent with other changes, since they let a node discard the content.
    this.unqueued = omitImpliedDeletions(this.doc, missing).isEmpty ? new Changes() : missing;
  }

  /**
   * Moves the unqueued changes to the queue and the local store, as one update. `newChanges` are
   * those of the local transaction that has just ended.
   */
  queueChanges(newChanges = new Changes()): void {
    const isNew = this.unqueued.subtract(newChanges).isEmpty;
    if (!isNew) this.pruneChanges();
    const changes = this.unqueued;
    if (changes.isEmpty) return;
    const data = encodeChanges(this.doc, changes);
    const clientSeq = this.queuedCount + 1;
    const handleSaved = () => this.persistence?.recordAck(clientSeq);
    this.unqueued = new Changes();
    this.addUpdate({ data, changes, isNew, handleSaved });
    this.persistence?.recordStateDigest(computeStateDigest(this.doc), this.doc.clientID);
    this.persistence?.recordEdit({ clientSeq, data });
  }

  /**
   * Queues at least one update from the local store, which the Y.Doc has integrated. With `isUnwritten` it stores
   * them again, because later updates must not be in the store without them.
   */
  queueRestoredUpdates(updates: Update[], handleSaved?: () => void, isUnwritten = false): void {
    for (const [index, { data, changes }] of updates.entries()) {
      const clientSeq = this.queuedCount + 1;
      const needsWrite = isUnwritten && !changes.subtract(this.queued).isEmpty;
      if (needsWrite) this.persistence?.recordEdit({ clientSeq, data });
      const handleUpdateSaved = () => {
        if (needsWrite) this.persistence?.recordAck(clientSeq);
        if (index === updates.length - 1) handleSaved?.();
      };
      this.addUpdate({ data, changes, isNew: false, handleSaved: handleUpdateSaved });
    }
  }

  private addUpdate(update: QueuedUpdate): void {
    this.queue.set(this.queuedCount++, update);
    this.queued.addAll(update.changes);
  }
}
