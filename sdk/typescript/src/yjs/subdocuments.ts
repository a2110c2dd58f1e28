import type * as Y from "yjs";
import { Backoff } from "../backoff.ts";
import { BivaneError, hasErrorCode } from "../errors.ts";
import type { Session } from "../session.ts";
import type { SessionState } from "../state.ts";
import { DocumentSync, type SyncContext } from "./document-sync.ts";

const IDLE_STATE: SessionState = { isSynced: true, isSaved: true, pendingCount: 0 };

interface SubdocumentContext extends SyncContext {
  rootSession: Session;
}

/** Synchronises the subdocuments of a Y.Doc, at any depth, once they are loaded or changed. */
export class Subdocuments {
  private readonly children = new Map<Y.Doc, Subdocument>();
  /** The children that are not both synced and saved, or have a running transaction. A keystroke visits only these. */
  private readonly busyChildren = new Set<Subdocument>();
  /** The children that were unloaded or removed with unsaved changes. */
  private readonly unloadedChildren = new Set<Subdocument>();

  constructor(
    private readonly context: SubdocumentContext,
    private readonly rootDocumentId: string,
    private readonly root: Y.Doc,
    private readonly handleChange: () => void,
  ) {
    this.watchDocument(root);
  }

  /** Sends the changes of the unloaded subdocuments that the closed `previous` has left unsaved. */
  resumeUnloaded(previous: Subdocuments): void {
    for (const { doc, failure } of previous.unloadedChildren) {
      if (failure || this.children.has(doc)) continue;
      this.addChild(doc, true);
      this.children.get(doc)!.handleUnload();
    }
  }

  /** Returns the state of the root document and all subdocuments together. */
  mergeState(rootState: SessionState): SessionState {
    const merged = { ...rootState };
    merged.isSynced &&= !isLoadingSubdocuments(this.root);
    for (const { doc, state } of this.busyChildren) {
      merged.isSynced &&= state.isSynced && !isLoadingSubdocuments(doc);
      merged.isSaved &&= state.isSaved;
      merged.pendingCount += state.pendingCount;
      merged.refusal ??= state.refusal;
      merged.error ??= state.error;
    }
    return merged;
  }

  destroy(): void {
    for (const doc of [this.root, ...this.children.keys()]) doc.off("subdocs", this.handleSubdocs);
    for (const child of this.children.values()) child.destroy();
  }

  private watchDocument(doc: Y.Doc): void {
    doc.on("subdocs", this.handleSubdocs);
    for (const subdoc of doc.subdocs) this.addChild(subdoc, subdoc.shouldLoad);
  }

  private readonly handleSubdocs = ({
    added,
    loaded,
    removed,
  }: Record<"added" | "loaded" | "removed", Set<Y.Doc>>) => {
    // A new instance may be loaded before the old one's event "destroy".
    for (const doc of removed) {
      const child = this.children.get(doc);
      if (child) this.unloadedChildren.add(child);
    }
    for (const doc of new Set([...added, ...loaded])) {
      // Yjs never destroys a subdocument that one transaction adds and removes.
      if (!doc._item?.deleted) this.addChild(doc, loaded.has(doc));
    }
    this.handleChange();
  };

  private addChild(doc: Y.Doc, isLoaded: boolean): void {
    // Yjs accepts a destroyed instance again, which has lost its listeners.
    if (this.children.get(doc)?.isUnloaded) this.removeChild(this.children.get(doc)!);
    if (!this.children.has(doc)) {
      const documentId = `${this.rootDocumentId}/${doc.guid}`;
      const child: Subdocument = new Subdocument(
        this.context,
        documentId,
        doc,
        this.unloadedChildren,
        () => this.busyChildren.add(child),
        () => {
          this.updateChild(child);
          if (child.isUnloaded) this.updateInstances(doc.guid);
          this.handleChange();
        },
      );
      this.children.set(doc, child);
      this.watchDocument(doc);
    }
    const child = this.children.get(doc)!;
    if (isLoaded || doc.store.clients.size > 0) child.startSync();
    this.updateChild(child);
  }

  private updateInstances(guid: string): void {
    for (const child of this.unloadedChildren) if (child.doc.guid === guid) this.updateChild(child);
  }

  /** Reports whether the unloaded `child` has failed, and its changes are saved or have no subdocument. */
  private isObsolete({ doc, failure, isInherited }: Subdocument): boolean {
    if (!hasErrorCode(failure, "deleted")) return !!failure && isInherited;
    return [...this.children.values()].every(
      (child) => child.isUnloaded || child.doc.guid !== doc.guid,
    );
  }

  private updateChild(child: Subdocument): void {
    if (this.children.get(child.doc) !== child) return;
    // The last changes of a subdocument that was unloaded or removed are still sent.
    if (
      child.isUnloaded &&
      (!child.hasOwnChanges || this.context.readOnly || this.isObsolete(child))
    )
      return this.removeChild(child);
    const { isSynced, isSaved } = child.state;
    const isIdle = isSynced && isSaved && child.doc._transactionCleanups.length === 0;
    if (isIdle) this.busyChildren.delete(child);
    else this.busyChildren.add(child);
    if (child.isUnloaded) this.unloadedChildren.add(child);
    else this.unloadedChildren.delete(child);
  }

  private removeChild(child: Subdocument): void {
    this.children.delete(child.doc);
    this.busyChildren.delete(child);
    this.unloadedChildren.delete(child);
    child.destroy();
  }
}

/** Yjs reports the subdocuments that a transaction has loaded only after its observers have run. */
function isLoadingSubdocuments(doc: Y.Doc): boolean {
  return doc._transactionCleanups.some(({ subdocsLoaded }) => subdocsLoaded.size > 0);
}

/** One subdocument. Its failure is an error only while it has changes that are not stored. */
class Subdocument {
  isUnloaded = false;
  /** A later instance has saved this one's changes. */
  isInherited = false;
  /** Why `sync` could not be created, or has ended. */
  failure?: BivaneError;
  private sync?: DocumentSync;
  private readonly backoff = new Backoff();
  private retryTimer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly context: SubdocumentContext,
    private readonly documentId: string,
    readonly doc: Y.Doc,
    private readonly unloadedInstances: ReadonlySet<Subdocument>,
    private readonly handleTransactionStart: () => void,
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
    this.handleChange();
  };

  /** Neither a page nor the store delivers the unsaved changes of an earlier instance. */
  private inheritUpdates(sync: DocumentSync, predecessor: Subdocument): void {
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

  private createSync(): void {
    this.sync?.destroy();
    const predecessors = [...this.unloadedInstances].filter(
      (other) =>
        other !== this &&
        other.documentId === this.documentId &&
        other.sync &&
        !hasErrorCode(other.failure, "invalid_yjs_document") &&
        !hasErrorCode(other.state.refusal, "yjs_id_conflict"),
    );
    // Their changes must not be sent with another user's token.
    const subject = predecessors
      .map(
        ({ sync, failure }) =>
          sync!.session.subject ?? (failure && this.context.rootSession.subject),
      )
      .find(Boolean);
    const context = { ...this.context, subject };
    try {
      this.sync = new DocumentSync(context, this.documentId, this.doc, this.handleSyncChange);
      for (const predecessor of predecessors) this.inheritUpdates(this.sync, predecessor);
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
