import type * as Y from "yjs";
import { Backoff } from "../backoff.ts";
import { BivaneError, hasErrorCode } from "../errors.ts";
import type { Session } from "../session.ts";
import type { SessionState } from "../state.ts";
import { DocumentSync, type SyncContext } from "./document-sync.ts";

const IDLE_STATE: SessionState = { isSynced: true, isSaved: true, pendingCount: 0 };

export interface SubdocumentContext extends SyncContext {
  rootSession: Session;
}

/** One subdocument. Its failure is an error only while it has changes that are not stored. */
export class Subdocument {
  isUnloaded = false;
  /** A later instance has saved this one's changes. */
  isInherited = false;
  /** Why `sync` could not be created, or has ended. */
  failure?: BivaneError;
  private sync?: DocumentSync;
  private readonly predecessors = new WeakSet<Subdocument>();
  private readonly backoff = new Backoff();
  private retryTimer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly context: SubdocumentContext,
    private readonly documentId: string,
    readonly doc: Y.Doc,
    private readonly unloadedInstances: ReadonlySet<Subdocument>,
    private readonly handleTransactionStart: () => void,
    private readonly passUpdates: () => void,
    private readonly handleChange: () => void,
  ) {
    doc.on("beforeTransaction", this.startSync);
    doc.on("beforeAllTransactions", handleTransactionStart);
    doc.on("afterAllTransactions", handleChange);
    doc.on("destroy", this.handleUnload);
  }

  get state(): SessionState {
    const { sync, failure } = this;
    const state = sync?.state ?? { ...IDLE_STATE, isSaved: this.doc.store.clients.size === 0 };
    if (!failure) return state;
    const isSaved = sync ? !sync.hasUnsavedChanges : state.isSaved;
    const isError = !isSaved && failure.code !== "not_found";
    return { ...state, isSynced: true, isSaved, error: isError ? failure : undefined };
  }

  get hasOwnChanges(): boolean {
    return this.sync?.hasOwnChanges ?? !this.state.isSaved;
  }

  /** Its session may still save changes that are neither in the root's tree nor in a store. */
  get hasOnlyCopy(): boolean {
    const { sync, isUnloaded, failure } = this;
    if (!sync || sync.session.persistence || !isUnloaded) return false;
    return !failure && !sync.state.refusal && sync.hasOwnChanges;
  }

  /** Keeps a session without a token from taking that of the provider's next user. */
  pinSubject(): void {
    if (this.sync) this.sync.session.subject ??= this.context.rootSession.subject;
  }

  readonly startSync = (): void => {
    if (!this.sync && !this.failure) this.createSync();
  };

  destroy(): void {
    clearTimeout(this.retryTimer);
    this.doc.off("beforeTransaction", this.startSync);
    this.doc.off("beforeAllTransactions", this.handleTransactionStart);
    this.doc.off("afterAllTransactions", this.handleChange);
    this.doc.off("destroy", this.handleUnload);
    this.sync?.destroy();
  }

  readonly handleUnload = (): void => {
    this.isUnloaded = true;
    this.passUpdates();
    this.handleChange();
  };

  /** Neither a page nor the store delivers the unsaved changes of an earlier instance. */
  inheritUpdates(predecessor: Subdocument): void {
    const { sync } = this;
    if (!sync || !this.canInherit(predecessor) || this.predecessors.has(predecessor)) return;
    const [subject, author] = [sync.session.subject, predecessor.author];
    if (subject && author && subject !== author) return;
    if (author && subject === undefined) {
      sync.session.subject = author;
      sync.session.persistence?.recordSubject(author);
    }
    this.predecessors.add(predecessor);
    const adoptUpdates = () => {
      removeListener();
      void sync.inheritUpdates(predecessor.sync!).then(() => {
        predecessor.isInherited = true;
        predecessor.handleChange();
      });
    };
    // A failure may be due to a change of user, so a node first accepts this instance's token.
    const removeListener = sync.session.on("open", adoptUpdates);
    // A transaction of the predecessor may still be running.
    if (!predecessor.failure) queueMicrotask(adoptUpdates);
  }

  private canInherit(other: Subdocument): boolean {
    return (
      other !== this &&
      other.documentId === this.documentId &&
      !this.isUnloaded &&
      !!other.sync &&
      !hasErrorCode(other.failure, "invalid_yjs_document") &&
      !hasErrorCode(other.state.refusal, "yjs_id_conflict")
    );
  }

  private get author(): string | undefined {
    return this.sync?.session.subject ?? (this.failure && this.context.rootSession.subject);
  }

  private createSync(): void {
    this.sync?.destroy();
    const predecessors = [...this.unloadedInstances].filter((other) => this.canInherit(other));
    // Their changes must not be sent with another user's token.
    const subject = predecessors.map(({ author }) => author).find(Boolean);
    const context = { ...this.context, subject };
    try {
      this.sync = new DocumentSync(context, this.documentId, this.doc, this.handleSyncChange);
      for (const predecessor of predecessors) this.inheritUpdates(predecessor);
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
    this.handleChange();
  };

  private handleFailure(cause: BivaneError): void {
    const message = `subdocument "${this.documentId}": ${cause.message}`;
    this.failure = new BivaneError(cause.code, message, { cause });
    // A viewer can learn of a subdocument before its author has created the document for it.
    if (cause.code !== "not_found") this.context.reportWarning(this.failure);
    else this.retryTimer = setTimeout(() => this.createSync(), this.backoff.takeDelayMs());
  }
}
