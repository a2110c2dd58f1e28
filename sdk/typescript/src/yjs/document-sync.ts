import * as Y from "yjs";
import { coalesceCalls } from "../async.ts";
import type { Client } from "../client.ts";
import type { QueueMetadata, RestoredEdits, YjsSettings } from "../edit-store.ts";
import { callIsolated } from "../emitter.ts";
import { BivaneError, hasErrorCode } from "../errors.ts";
import type { PendingEdit } from "../outbox.ts";
import type { Page } from "../protocol.ts";
import type { Session } from "../session.ts";
import type { SessionState } from "../state.ts";
import { CacheGapDetector } from "./cache-gap.ts";
import { ChangeTracker } from "./change-tracker.ts";
import { CompactionTrigger } from "./compaction.ts";
import { ConflictDetector } from "./conflicts.ts";
import { guardContent } from "./guards.ts";
import { Changes, IdSet } from "./id-set.ts";
import { getHoldingItem, hasOpenTransaction } from "./internals.ts";
import { ReceivedIds } from "./received-ids.ts";
import { RestoredUpdates } from "./restored-updates.ts";
import { UpdateSender } from "./update-sender.ts";
import {
  getDocumentChanges,
  getTransactionChanges,
  listChangingTransactions,
  parseUpdate,
  reencodeUpdates,
  type Update,
} from "./updates.ts";

/** Unwritten edits are merged only below this share of their size. Separate ones may fit the store in part. */
const MAX_MERGED_SHARE = 0.75;

const READ_ONLY_REFUSAL = new BivaneError(
  "read_only",
  "the provider is read-only, so the changes of this Y.Doc are not saved",
);

/** The label that a Y.Doc has got with stored edits of `documentId`. Its later sessions require it too. */
const adoptedLabels = new WeakMap<Y.Doc, { documentId: string; label: string }>();

/** What the DocumentSyncs of one provider share. */
export interface SyncContext {
  client: Client;
  readOnly: boolean;
  residency?: string;
  /** See YjsSettings.rootId. */
  rootId?: string;
  /** The origin of the transactions that apply stored updates. */
  origin: unknown;
  reportWarning: (error: BivaneError) => void;
}

/** Synchronises one Y.Doc, without its subdocuments, with one document. */
export class DocumentSync {
  readonly session: Session;
  readonly yjsOptions: YjsSettings;
  /** The Y.Doc has the edits up to this seq. */
  appliedSeq = 0;
  /** `losesTyping` has covered the edits in the store. */
  hasCheckedStore = false;
  private readonly tracker: ChangeTracker;
  private readonly sender: UpdateSender;
  private readonly compaction: CompactionTrigger;
  private readonly detector: ConflictDetector;
  private readonly cacheGap: CacheGapDetector;
  private readonly restored: RestoredUpdates;
  /** The updates of pages, until the session is synced. An editor would act on an earlier state. */
  private receivedUpdates: Update[] = [];
  private receivedIds = new ReceivedIds();
  private hasSynced = false;
  /** The Y.Doc or the session may now have what restored updates wait for. */
  private isReleaseDue = false;
  /** The changes of the running local transactions, if those or an import are to be queued at once. */
  private newChanges?: Changes;

  constructor(
    private readonly context: SyncContext,
    documentId: string,
    private readonly doc: Y.Doc,
    private readonly handleChange: () => void,
    /** The Y.Doc has had local changes without a DocumentSync. Its content does not show deletions. */
    hasLocalChanges = false,
  ) {
    const { client, readOnly, rootId, reportWarning } = context;
    const adopted = adoptedLabels.get(doc);
    const residency =
      context.residency ?? (adopted?.documentId === documentId ? adopted.label : undefined);
    const yjs: YjsSettings = (this.yjsOptions = { keepDeleted: !doc.gc, residency, rootId });
    const source = {
      adoptEdits: (restored: RestoredEdits, metadata?: QueueMetadata) =>
        this.adoptEdits(restored, metadata),
      handleResidency: (label: string) => {
        yjs.residency = label;
        adoptedLabels.set(doc, { documentId, label });
      },
      handleAttach: () => this.sender.withdrawDeletedContent(),
      mergeEdits: (edits: PendingEdit[]) => this.mergeEdits(edits),
      handleStoreRead: this.scheduleRelease,
      encodeStateVector: () => this.encodeStateVector(),
      handleRestart: (reason: BivaneError) => this.handleRestart(reason),
    };
    const session = (this.session = client.openSession(documentId, { readOnly }, { yjs, source }));
    this.tracker = new ChangeTracker(doc, session.persistence);
    this.detector = new ConflictDetector(doc, documentId, () => this.tracker.listUpdates());
    this.cacheGap = new CacheGapDetector(doc, this.tracker);
    this.restored = new RestoredUpdates(doc, this.tracker, this.detector, reportWarning);
    guardContent(doc, reportWarning);
    this.compaction = new CompactionTrigger(
      () => client.compactYjsDocument(documentId),
      reportWarning,
    );
    this.sender = new UpdateSender(doc, session, this.tracker, {
      uploadUpdate: (data, signal) => {
        const { historyId, clientId } = session;
        return client.uploadYjsUpdate(documentId, data, {
          ...yjs,
          historyId,
          clientId,
          signal,
        });
      },
      handleEncodingFailure: this.handleEncodingFailure,
      handleStored: ({ data, changes }, seq) => {
        if (seq) this.receivedIds.recordAcknowledged(changes.insertions, seq);
        this.compaction.recordEdit(data.length);
      },
      handleUploadResult: (refusal) => {
        this.processChanges();
        if (refusal) reportWarning(refusal);
      },
    });
    session.on("open", () => (this.isReleaseDue = true));
    session.on("page", (page) => this.handlePage(page));
    session.on("ack", ({ seq }) => this.compaction.recordAck(seq));
    session.on("state", () => this.processChanges());
    session.on("warning", reportWarning);
    // An observer of the Y.Doc must already see its transaction as unsaved.
    doc.on("beforeObserverCalls", this.recordTransaction);
    doc.on("afterTransactionCleanup", this.finishTransaction);
    // An observer's transaction may already have changed the content of the one that it observes.
    doc.on("afterAllTransactions", this.queueTransactions);
    doc.on("destroy", this.handleDocDestroy);
    const changes = getDocumentChanges(doc);
    this.tracker.recordChanges(changes);
    this.cacheGap.recordForeignDeletions(changes.deletions);
    // Other content is from a cache. A subdocument takes its parent's client ID when it is added.
    const ownIds = new IdSet();
    ownIds.addRange(doc.clientID, 0, Y.getState(doc.store, doc.clientID));
    this.detector.recordKnownValues(changes.insertions.subtract(ownIds));
    if (hasLocalChanges || !ownIds.isEmpty || getHoldingItem(doc) !== null) this.queueChanges();
  }

  get state(): SessionState {
    const { tracker, session, restored } = this;
    const { conflict } = this.detector;
    const { refusal, error } = session.state;
    const { hasUnsavedChanges } = this;
    const isSynced = this.hasAllUpdates && this.receivedUpdates.length === 0;
    // Before the first sync, the document may turn out to have what a cache has loaded.
    const readOnlyRefusal =
      session.readOnly && this.hasSynced && hasUnsavedChanges ? READ_ONLY_REFUSAL : undefined;
    const gapRefusal = this.hasSynced ? this.cacheGap.refusal : undefined;
    return {
      isSynced,
      isSaved: !hasUnsavedChanges && !session.persistence?.isRestoring,
      pendingCount: tracker.queuedCount - tracker.savedCount + restored.pendingCount,
      refusal:
        conflict ??
        gapRefusal ??
        this.sender.refusal ??
        restored.refusal ??
        refusal ??
        readOnlyRefusal,
      error,
    };
  }

  /** A change of the Y.Doc could never be saved, or could be deleted by an edit that waits in the store. */
  get losesTyping(): boolean {
    const isDeleted = hasErrorCode(this.session.state.error, "deleted");
    return isDeleted || !!this.contentRefusal || this.restored.deletesShownContent;
  }

  /** Why the Y.Doc's content cannot be merged with the document's. */
  get contentRefusal(): BivaneError | undefined {
    return this.detector.conflict ?? this.cacheGap.refusal;
  }

  /** The document has refused the unsaved changes. */
  get hasRefusedChanges(): boolean {
    return !!this.sender.refusal;
  }

  /** Returns a function that reports whether the changes so far are saved. The session must be synced. */
  createSavedCondition(): () => boolean {
    const { tracker } = this;
    const { queuedCount } = tracker;
    return () => tracker.savedCount >= queuedCount;
  }

  /** Unlike `state.isSaved`, this ignores a local store that has not been read. */
  get hasUnsavedChanges(): boolean {
    const { tracker, restored, detector } = this;
    return (
      !tracker.isSaved ||
      restored.pendingCount > 0 ||
      !!this.session.persistence?.hasUnreadQueues ||
      !!detector.conflict ||
      this.hasUnreportedChanges
    );
  }

  /** Yjs reports a transaction, and sets its `afterState`, only after it and all earlier ones have ended. */
  private get hasUnreportedChanges(): boolean {
    return listChangingTransactions(this.doc).some(
      ({ afterState, local, origin }) =>
        afterState.size === 0 && (local || origin !== this.context.origin),
    );
  }

  /** Both the document and the local store have been read. An application would act on content that lacks either. */
  private get hasAllUpdates(): boolean {
    return this.session.state.isSynced && !this.session.persistence?.isBlocking;
  }

  /** Stores every unsaved change, whatever its origin, for a Y.Doc that no later DocumentSync will read. */
  storeAllChanges(): void {
    this.recordAllChanges();
    this.queueChanges();
    this.newChanges = undefined;
  }

  destroy(): void {
    this.doc.off("beforeObserverCalls", this.recordTransaction);
    this.doc.off("afterTransactionCleanup", this.finishTransaction);
    this.doc.off("afterAllTransactions", this.queueTransactions);
    this.doc.off("destroy", this.handleDocDestroy);
    // An observer may call this before its transaction is queued.
    if (this.hasUnreportedChanges) this.recordAllChanges();
    if (this.newChanges) this.queueChanges(this.newChanges);
    this.sendChanges();
    this.session.close();
  }

  private recordAllChanges(): void {
    this.tracker.recordChanges(getDocumentChanges(this.doc));
    this.newChanges ??= new Changes();
  }

  /** A destroyed Y.Doc has no listeners, and so does not report the end of its running transactions. */
  private readonly handleDocDestroy = (): void => {
    if (!hasOpenTransaction(this.doc) || hasErrorCode(this.session.state.error, "closed")) return;
    this.recordAllChanges();
    queueMicrotask(() => this.queueFinalChanges());
  };

  private queueFinalChanges(): void {
    if (!this.newChanges) return;
    this.recordAllChanges();
    this.queueTransactions();
  }

  private readonly recordTransaction = (transaction: Y.Transaction): void => {
    this.scheduleCleanupCheck();
    const changes = getTransactionChanges(transaction);
    if (changes.isEmpty) return;
    transaction.meta.set(this, changes);
    this.tracker.recordChanges(changes);
    // An update without an origin is an import. Those of a cache can wait there until the sync.
    if (transaction.local || transaction.origin === null) this.newChanges ??= new Changes();
    if (transaction.local) {
      this.newChanges!.addAll(changes);
    } else if (transaction.origin !== this.context.origin) {
      this.cacheGap.recordForeignDeletions(changes.deletions);
      this.isReleaseDue = true;
    }
  };

  /** After an exception in a listener of "update", Yjs reports no transaction of that Y.Doc again. */
  private readonly scheduleCleanupCheck = coalesceCalls(() => {
    if (!hasOpenTransaction(this.doc)) return;
    this.endSession("a listener of the Y.Doc has thrown, and Yjs no longer reports its changes");
  });

  private readonly finishTransaction = (transaction: Y.Transaction): void => {
    const { meta, local } = transaction;
    const origin: unknown = transaction.origin;
    const changes = meta.get(this) as Changes | undefined;
    if (!changes) return;
    const isKnown = local ? this.hasSynced : origin !== this.context.origin;
    if (isKnown) this.detector.recordKnownValues(changes.insertions);
    if (!changes.deletions.isEmpty) this.sender.handleDeletion();
  };

  private readonly queueTransactions = (): void => {
    const { newChanges } = this;
    this.newChanges = undefined;
    if (newChanges) this.queueChanges(newChanges);
    this.updateKeepDeleted();
    this.processChanges();
  };

  /** Yjs reports no assignment to `doc.gc`, and only an Open or an upload carries `keepDeleted`. */
  private updateKeepDeleted(): void {
    const { session, yjsOptions } = this;
    if (this.doc.gc || yjsOptions.keepDeleted) return;
    yjsOptions.keepDeleted = true;
    if (!session.readOnly && !session.state.error)
      session.restartSession(new BivaneError("closed", "the Y.Doc's gc has become false"));
  }

  /** Typing is stored locally even after a terminal error, for a later session to send. */
  private queueChanges(newChanges?: Changes): void {
    const { readOnly, state } = this.session;
    try {
      if (readOnly || hasErrorCode(state.error, "closed", "deleted")) this.tracker.pruneChanges();
      else if (!this.cacheGap.refusal) this.tracker.queueChanges(newChanges);
    } catch (cause) {
      this.handleEncodingFailure(cause);
    }
  }

  private readonly handleEncodingFailure = (cause: unknown): void =>
    this.endSession(`Yjs cannot encode a change: ${String(cause)}`, cause);

  /** The constructor may get here before its caller has a listener. */
  private endSession(message: string, cause?: unknown): void {
    const error = new BivaneError("invalid_yjs_document", message, { cause });
    queueMicrotask(() => {
      this.session.endSession(error);
      this.handleChange();
    });
  }

  /** Acts on any change of the Y.Doc, the stored document or the session. */
  private processChanges(): void {
    // The end of the running transactions calls this again.
    if (hasOpenTransaction(this.doc)) return;
    this.applyUpdates();
    const { persistence, state } = this.session;
    const isStoreRead = !persistence?.isBlocking && !persistence?.isReading;
    this.hasCheckedStore ||= isStoreRead && !this.restored.hasNewQueue && !state.error;
    this.sendChanges();
  }

  private sendChanges(): void {
    const { isSynced, error } = this.state;
    if (isSynced) {
      if (!this.hasSynced) this.detector.recordKnownValues(getDocumentChanges(this.doc).insertions);
      this.hasSynced = true;
      this.tracker.recordSynced();
      this.queueChanges();
    }
    if (!this.detector.conflict) this.tracker.releaseSavedUpdates();
    if (error) this.sender.stop();
    else this.sender.sendUpdates();
    this.handleChange();
  }

  private handleRestart(reason: BivaneError): void {
    this.sender.handleRestart(reason);
    if (reason.code !== "history_lost") return;
    this.receivedUpdates = [];
    this.appliedSeq = 0;
    this.receivedIds = new ReceivedIds();
    this.detector.resetHistory();
    this.tracker.resetHistory();
    this.context.reportWarning(reason);
  }

  private encodeStateVector(): Uint8Array {
    this.receivedIds.recordLastSeq(this.session.lastSeq);
    return this.receivedIds.encodeStateVector();
  }

  private handlePage({ snapshot, edits, invalidSeq }: Page): void {
    const { compaction, receivedIds } = this;
    // After a reconnect, the snapshot has only what the session lacked.
    compaction.snapshotBytes = Math.max(compaction.snapshotBytes, snapshot?.data.length ?? 0);
    if (invalidSeq) this.reportInvalidEdit(invalidSeq);
    for (const { seq, data } of snapshot ? [snapshot, ...edits] : edits) {
      const update = parseUpdate(data);
      if (update) {
        this.receivedUpdates.push(update);
        receivedIds.recordReceived(update.changes.insertions);
      } else if (data.length > 0) {
        this.reportInvalidEdit(seq);
      }
    }
    receivedIds.recordLastSeq(this.session.lastSeq);
    this.releaseUpdates();
  }

  private reportInvalidEdit(seq: number): void {
    const message = `skipped seq ${seq}, which is not a Yjs update`;
    this.context.reportWarning(new BivaneError("invalid_update", message));
  }

  private releaseUpdates(): void {
    this.isReleaseDue = true;
    this.processChanges();
  }

  /** The queues of the store arrive in one task, and each may depend on the others. */
  private readonly scheduleRelease = coalesceCalls(() => this.releaseUpdates());

  private adoptEdits(
    { clientId, edits }: RestoredEdits,
    metadata?: QueueMetadata,
  ): Promise<void> | undefined {
    const updates = edits.map(({ data }) => parseUpdate(data));
    if (!updates.every((update) => update !== undefined)) return undefined;
    const saved = this.restored.addQueue(clientId, updates, metadata);
    this.scheduleRelease();
    return saved;
  }

  /** Content that exceeds the store's quota no longer blocks later edits once it is deleted. */
  private mergeEdits(edits: PendingEdit[]): PendingEdit[] {
    const updates = edits.map(({ data }) => data);
    const byteCount = updates.reduce((sum, { length }) => sum + length, 0);
    try {
      const data = reencodeUpdates(this.doc, updates);
      if (data.length < MAX_MERGED_SHARE * byteCount)
        return [{ clientSeq: edits.at(-1)!.clientSeq, data }];
    } catch (cause) {
      this.handleEncodingFailure(cause);
    }
    return edits;
  }

  /** Applies the received and restored updates that are due, in one transaction. */
  private applyUpdates(): void {
    const { doc, context, tracker, detector, restored } = this;
    const { isSynced, error } = this.session.state;
    // Restored updates must not overtake pages that wait for the store.
    if (isSynced && !this.hasAllUpdates) return;
    const updates = isSynced ? this.receivedUpdates.splice(0) : [];
    if (isSynced) this.appliedSeq = this.session.lastSeq;
    const isReleaseDue = this.isReleaseDue && !restored.isEmpty && !error;
    this.isReleaseDue = false;
    if (updates.length === 0 && !isReleaseDue) return;
    const hadConflict = !!detector.conflict;
    const applyAll = () => {
      for (const update of updates) {
        try {
          // The comparison encodes the Y.Doc's own values.
          detector.recordReceived(update);
          tracker.recordStored(update.changes);
        } catch (cause) {
          this.handleEncodingFailure(cause);
        }
      }
      updates.forEach(this.applyUpdate);
      restored.releaseUpdates(isSynced, this.applyUpdate);
      for (const { changes } of updates) detector.recordKnownValues(changes.insertions);
    };
    // The application's observers run at the end of the transaction, and may throw.
    callIsolated(() => Y.transact(doc, applyAll, context.origin, false));
    if (detector.conflict && !hadConflict) context.reportWarning(detector.conflict);
  }

  private readonly applyUpdate = ({ data }: Update): void => {
    try {
      Y.applyUpdate(this.doc, data);
    } catch (cause) {
      const message = `skipped an update that Yjs cannot apply: ${String(cause)}`;
      this.context.reportWarning(new BivaneError("invalid_update", message, { cause }));
    }
  };
}
