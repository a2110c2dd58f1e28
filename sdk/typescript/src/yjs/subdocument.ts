import type * as Y from "yjs";
import { Backoff } from "../backoff.ts";
import type { YjsSettings } from "../edit-store.ts";
import type { BivaneError } from "../errors.ts";
import type { SessionState } from "../state.ts";
import { describeFailure } from "./closed-instances.ts";
import { DocumentSync, type SyncContext } from "./document-sync.ts";

const IDLE_STATE: SessionState = { isSynced: true, isSaved: true, pendingCount: 0 };

/** The Subdocuments that a Subdocument belongs to. */
export interface SubdocumentListener {
  handleTransactionStart: () => void;
  /** The instance now has a session, which takes the stored edits of earlier ones. It returns whether those left any. */
  handleOpen: () => boolean;
  handleUnload: () => void;
  handleChange: () => void;
}

/** One instance of a subdocument. Its failure is an error only while it has changes that are not stored. */
export class Subdocument {
  /** Why `sync` could not be created, or has ended. */
  failure?: BivaneError;
  private sync?: DocumentSync;
  /** An earlier instance has closed with unsaved changes, which this one is to take. */
  private hasPredecessor = false;
  private readonly backoff = new Backoff();
  private retryTimer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly context: SyncContext,
    readonly documentId: string,
    readonly doc: Y.Doc,
    private readonly listener: SubdocumentListener,
  ) {
    doc.on("beforeTransaction", this.startSync);
    doc.on("beforeAllTransactions", listener.handleTransactionStart);
    doc.on("afterAllTransactions", listener.handleChange);
    doc.on("destroy", listener.handleUnload);
  }

  get state(): SessionState {
    const { sync, failure } = this;
    const state = sync?.state ?? { ...IDLE_STATE, isSaved: !this.hasUnsavedChanges };
    if (!failure) return state;
    const { hasUnsavedChanges } = this;
    const isSaved = !hasUnsavedChanges && !sync?.session.persistence?.isReading;
    const isError = hasUnsavedChanges && failure.code !== "not_found";
    return { ...state, isSynced: true, isSaved, error: isError ? failure : undefined };
  }

  /** It has a session that can send stored edits. */
  get isOpen(): boolean {
    return !!this.sync && !this.sync.session.state.error;
  }

  /** It, or an earlier instance, has changes that the document may lack. */
  get hasUnsavedChanges(): boolean {
    const { sync, hasPredecessor } = this;
    if (!sync) return hasPredecessor || this.doc.store.clients.size > 0;
    return sync.hasUnsavedChanges || (hasPredecessor && !!sync.session.persistence?.isRestoring);
  }

  /** See DocumentSync.losesTyping. Without a DocumentSync, no change reaches the store. */
  get losesTyping(): boolean {
    return this.sync?.losesTyping ?? !!this.failure;
  }

  /** The settings of its session, if that writes to the store. */
  get storedSettings(): YjsSettings | undefined {
    return this.sync?.session.persistence && this.sync.yjsOptions;
  }

  readonly startSync = (): void => {
    if (!this.sync && !this.failure) this.createSync();
  };

  /** Takes the changes of an instance that has closed after this one opened, as in a move. */
  takeReleasedQueues(): void {
    this.hasPredecessor = true;
    this.sync?.session.persistence?.takeReleasedQueues();
  }

  /** Keeps reporting that the changes of an earlier instance were lost with the deleted document. */
  inheritDeletion(failure: BivaneError): void {
    this.hasPredecessor = true;
    this.failure ??= failure;
  }

  storeAllChanges(): void {
    this.sync?.storeAllChanges();
  }

  destroy(): void {
    const { doc, listener } = this;
    clearTimeout(this.retryTimer);
    doc.off("beforeTransaction", this.startSync);
    doc.off("beforeAllTransactions", listener.handleTransactionStart);
    doc.off("afterAllTransactions", listener.handleChange);
    doc.off("destroy", listener.handleUnload);
    this.sync?.destroy();
  }

  private createSync(): void {
    this.sync?.destroy();
    try {
      this.sync = new DocumentSync(this.context, this.documentId, this.doc, this.handleSyncChange);
      this.hasPredecessor = this.listener.handleOpen() || this.hasPredecessor;
    } catch (error) {
      this.handleFailure(error as BivaneError);
    }
  }

  private readonly handleSyncChange = (): void => {
    const { doc } = this;
    const { isSynced, error } = this.sync!.state;
    if (isSynced) this.failure = undefined;
    if (error && error.code !== "closed" && error !== this.failure?.cause)
      this.handleFailure(error);
    // This event resolves doc.whenLoaded.
    if (isSynced !== doc.isSynced) doc.emit("sync", [isSynced, doc]);
    this.listener.handleChange();
  };

  private handleFailure(cause: BivaneError): void {
    this.failure = describeFailure(this.documentId, cause);
    // A viewer can learn of a subdocument before its author has created the document for it.
    if (cause.code !== "not_found") this.context.reportWarning(this.failure);
    else this.retryTimer = setTimeout(() => this.createSync(), this.backoff.takeDelayMs());
  }
}
