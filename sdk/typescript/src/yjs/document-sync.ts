import * as Y from "yjs";
import type { Client } from "../client.ts";
import { callIsolated } from "../emitter.ts";
import { BivaneError, hasErrorCode } from "../errors.ts";
import type { RestoredEdits } from "../persistence.ts";
import type { Page } from "../protocol.ts";
import type { Session } from "../session.ts";
import type { SessionState } from "../state.ts";
import { ChangeTracker } from "./change-tracker.ts";
import { CompactionTrigger } from "./compaction.ts";
import type { Changes } from "./id-set.ts";
import { SurrogateRepair } from "./surrogates.ts";
import { correctOrigins } from "./undo-origins.ts";
import { UpdateSender } from "./update-sender.ts";
import { getDocumentChanges, getTransactionChanges, parseUpdate, type Update } from "./updates.ts";

/** What the DocumentSyncs of one provider share. */
export interface SyncContext {
  client: Client;
  readOnly: boolean;
  /** The origin of the transactions that apply stored updates. */
  origin: unknown;
  reportWarning: (error: BivaneError) => void;
}

/** Synchronises one Y.Doc, without its subdocuments, with one document. */
export class DocumentSync {
  readonly session: Session;
  private readonly tracker: ChangeTracker;
  private readonly sender: UpdateSender;
  private readonly compaction: CompactionTrigger;
  private readonly surrogateRepair: SurrogateRepair;

  constructor(
    private readonly context: SyncContext,
    documentId: string,
    private readonly doc: Y.Doc,
    private readonly handleChange: () => void,
  ) {
    const { client, readOnly, reportWarning } = context;
    const yjs = { keepDeleted: !doc.gc };
    const source = {
      adoptEdits: (restored: RestoredEdits) => this.adoptEdits(restored),
      handleRestart: (reason: BivaneError) => this.handleRestart(reason),
    };
    const session = (this.session = client.openSession(documentId, { readOnly }, { yjs, source }));
    this.tracker = new ChangeTracker(doc, session.persistence);
    this.surrogateRepair = new SurrogateRepair(doc, reportWarning);
    this.compaction = new CompactionTrigger(
      () => client.compactYjsDocument(documentId),
      reportWarning,
    );
    this.sender = new UpdateSender(doc, session, this.tracker, {
      uploadUpdate: (data, signal) => {
        const { historyId, clientId, subject: author } = session;
        return client.uploadYjsUpdate(documentId, data, {
          ...yjs,
          historyId,
          clientId,
          author,
          signal,
        });
      },
      handleStored: (byteCount) => this.compaction.recordEdit(byteCount),
      handleUploadResult: (refusal) => {
        this.processChanges();
        if (refusal) reportWarning(refusal);
      },
    });
    session.on("page", (page) => this.handlePage(page));
    session.on("ack", ({ seq }) => this.compaction.recordAck(seq));
    session.on("state", () => this.processChanges());
    session.on("warning", reportWarning);
    // An observer of the Y.Doc must already see its transaction as unsaved.
    doc.on("beforeObserverCalls", this.recordTransaction);
    doc.on("afterTransactionCleanup", this.queueTransaction);
    const changes = getDocumentChanges(doc);
    this.tracker.recordChanges(changes);
    this.surrogateRepair.recordInsertions(changes.insertions);
    // Other content is from a cache. A subdocument takes its parent's client ID when it is added.
    const hasOwnContent = doc.store.clients.has(doc.clientID) || doc._item !== null;
    if (hasOwnContent) this.queueChanges();
  }

  get state(): SessionState {
    const { tracker, session } = this;
    const { isSynced, error } = session.state;
    return {
      isSynced,
      isSaved: tracker.isSaved && !session.persistence?.isRestoring,
      pendingCount: tracker.queuedCount - tracker.savedCount,
      refusal: this.sender.refusal,
      error,
    };
  }

  destroy(): void {
    this.doc.off("beforeObserverCalls", this.recordTransaction);
    this.doc.off("afterTransactionCleanup", this.queueTransaction);
    // An observer may call this before its transaction is queued.
    this.processChanges();
    this.session.close();
  }

  private readonly recordTransaction = (transaction: Y.Transaction): void => {
    const changes = getTransactionChanges(transaction);
    if (changes.isEmpty) return;
    if (transaction.origin instanceof Y.UndoManager) correctOrigins(this.doc, changes.insertions);
    transaction.meta.set(this, changes);
    this.tracker.recordChanges(changes);
  };

  private readonly queueTransaction = ({ meta, local, origin }: Y.Transaction): void => {
    const changes = meta.get(this) as Changes | undefined;
    if (!changes) return;
    // An update without an origin is an import. Those of a cache can wait there until the sync.
    if (local || origin === null) this.queueChanges(local ? changes : undefined);
    if (local) this.surrogateRepair.repairChanges(changes, origin);
    else this.surrogateRepair.recordInsertions(changes.insertions);
    if (!changes.deletions.isEmpty) this.sender.handleDeletion();
    this.processChanges();
  };

  /** Typing is stored locally even after a terminal error, for a later session to send. */
  private queueChanges(newChanges?: Changes): void {
    const { readOnly, state } = this.session;
    if (readOnly || hasErrorCode(state.error, "closed", "deleted")) this.tracker.pruneChanges();
    else this.tracker.queueChanges(newChanges);
  }

  /** Acts on any change of the Y.Doc, the stored document or the session. */
  private processChanges(): void {
    const { isSynced, error } = this.session.state;
    if (isSynced) this.queueChanges();
    this.tracker.releaseSavedUpdates();
    if (error) this.sender.stop();
    else this.sender.sendUpdates();
    this.handleChange();
  }

  private handleRestart(reason: BivaneError): void {
    this.sender.handleRestart(reason);
    if (reason.code !== "history_lost") return;
    this.tracker.resetHistory();
    this.context.reportWarning(reason);
  }

  private handlePage({ snapshot, edits }: Page): void {
    if (snapshot) this.compaction.snapshotBytes = snapshot.data.length;
    const updates: Update[] = [];
    for (const { seq, data } of snapshot ? [snapshot, ...edits] : edits) {
      const update = parseUpdate(data);
      if (update) {
        updates.push(update);
        this.tracker.recordStored(update.changes);
      } else if (data.length > 0) {
        const message = `skipped seq ${seq}, which is not a Yjs update`;
        this.context.reportWarning(new BivaneError("invalid_update", message));
      }
    }
    this.applyUpdates(updates);
  }

  private adoptEdits({ edits }: RestoredEdits): Promise<void> | undefined {
    const updates = edits.map(({ data }) => parseUpdate(data));
    if (!updates.every((update) => update !== undefined)) return undefined;
    const saved = this.tracker.queueRestoredUpdates(updates);
    this.applyUpdates(updates);
    return saved;
  }

  /** Applies `updates` in one transaction, so that an editor redraws once. */
  private applyUpdates(updates: Update[]): void {
    const { doc, context } = this;
    const applyUpdate = ({ data }: Update) => {
      try {
        Y.applyUpdate(doc, data);
      } catch (cause) {
        const message = `skipped an update that Yjs cannot apply: ${String(cause)}`;
        context.reportWarning(new BivaneError("invalid_update", message, { cause }));
      }
    };
    // The application's observers run at the end of the transaction, and may throw.
    callIsolated(() => Y.transact(doc, () => updates.forEach(applyUpdate), context.origin, false));
    this.processChanges();
  }
}
