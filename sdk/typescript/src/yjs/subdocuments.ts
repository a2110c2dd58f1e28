import type * as Y from "yjs";
import { hasErrorCode } from "../errors.ts";
import type { SessionState } from "../state.ts";
import { getHoldingItem, hasOpenTransaction, listOpenTransactions } from "./internals.ts";
import { Subdocument, type SubdocumentContext } from "./subdocument.ts";

/** Synchronises the subdocuments of a Y.Doc, at any depth, once they are loaded or changed. */
export class Subdocuments {
  private readonly children = new Map<Y.Doc, Subdocument>();
  /** The children that are not both synced and saved, or have a running transaction. A keystroke visits only these. */
  private readonly busyChildren = new Set<Subdocument>();
  /** The children that were unloaded or removed with unsaved changes. */
  private readonly unloadedChildren = new Set<Subdocument>();
  /** The transactions that were running when their subdocument was unloaded. Yjs still appends to each array. */
  private readonly unreportedTransactions = new Set<readonly Y.Transaction[]>();
  /** Set from a `disconnect` that has left some children open, until `reconnect`. */
  private retainedChildren?: Subdocument[];

  constructor(
    private context: SubdocumentContext,
    private readonly rootDocumentId: string,
    private readonly root: Y.Doc,
    private readonly handleChange: () => void,
  ) {
    this.watchDocument(root);
  }

  /** Returns the state of the root document and all subdocuments together. */
  mergeState(rootState: SessionState): SessionState {
    const merged = { ...rootState };
    merged.isSynced &&= !isLoadingSubdocuments(this.root);
    merged.isSaved &&= this.listUnreportedDocs().length === 0;
    for (const { doc, state } of this.busyChildren) {
      merged.isSynced &&= state.isSynced && !isLoadingSubdocuments(doc);
      merged.isSaved &&= state.isSaved;
      merged.pendingCount += state.pendingCount;
      merged.refusal ??= state.refusal;
      merged.error ??= state.error;
    }
    return merged;
  }

  /** Closes all children except the unloaded ones whose changes are in no store. */
  disconnect(): void {
    this.flushUnreportedChildren();
    const retained = [...this.unloadedChildren].filter((child) => child.hasOnlyCopy);
    for (const child of retained) child.pinSubject();
    this.closeChildren(retained);
    if (retained.length > 0) this.retainedChildren = retained;
  }

  /** Continues with `context` if `disconnect` has retained children, and otherwise returns undefined. */
  reconnect(context: SubdocumentContext): this | undefined {
    const { retainedChildren } = this;
    if (!retainedChildren) return undefined;
    this.retainedChildren = undefined;
    this.context = context;
    for (const child of this.children.values())
      if (!retainedChildren.includes(child)) this.forgetChild(child);
    this.watchDocument(this.root);
    return this;
  }

  destroy(): void {
    this.flushUnreportedChildren();
    this.closeChildren([]);
  }

  /** Closes the children that `disconnect` has left open. */
  closeRetainedChildren(): void {
    for (const child of this.retainedChildren?.splice(0) ?? []) child.destroy();
  }

  private closeChildren(retained: Subdocument[]): void {
    for (const doc of [this.root, ...this.children.keys()]) doc.off("subdocs", this.handleSubdocs);
    for (const child of this.children.values()) if (!retained.includes(child)) child.destroy();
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
    const docs = new Set([...added, ...loaded]);
    for (const doc of docs) {
      // Yjs never destroys a subdocument that one transaction adds and removes.
      if (getHoldingItem(doc)?.deleted && doc.store.clients.size > 0) this.addUnloadedChild(doc);
    }
    for (const doc of docs) if (!getHoldingItem(doc)?.deleted) this.addChild(doc, loaded.has(doc));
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
        () => this.handleUnload(child),
        () => {
          this.updateChild(child);
          if (child.isUnloaded)
            this.listUnloadedInstances(child).forEach((other) => this.updateChild(other));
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

  private addUnloadedChild(doc: Y.Doc): void {
    this.addChild(doc, true);
    this.unloadTree(doc);
  }

  private unloadTree(doc: Y.Doc): void {
    doc.off("subdocs", this.handleSubdocs);
    for (const nested of doc.subdocs) this.unloadTree(nested);
    this.children.get(doc)?.handleUnload();
  }

  private handleUnload(child: Subdocument): void {
    this.passToLoadedInstances(child);
    if (!hasOpenTransaction(child.doc)) return;
    // The running transactions may still change it, and emit no "subdocs" for what they add.
    this.unreportedTransactions.add(listOpenTransactions(child.doc));
    queueMicrotask(() => {
      if (this.children.get(child.doc) === child) this.passToLoadedInstances(child);
      this.flushUnreportedChildren();
    });
  }

  /** Returns the instances that `unreportedTransactions` have added, and whose content no child tracks. */
  private listUnreportedDocs(): Y.Doc[] {
    return [...this.unreportedTransactions]
      .flat()
      .flatMap(({ subdocsAdded, subdocsLoaded }) => [...subdocsAdded, ...subdocsLoaded])
      .filter((doc) => {
        const child = this.children.get(doc);
        const isAddedAgain = child?.isUnloaded && getHoldingItem(doc) !== null;
        return doc.store.clients.size > 0 && (!child || isAddedAgain);
      });
  }

  private flushUnreportedChildren(): void {
    const flushed = [...this.unreportedTransactions];
    const docs = new Set(this.listUnreportedDocs());
    for (const doc of docs) this.addUnloadedChild(doc);
    for (const transactions of flushed) this.unreportedTransactions.delete(transactions);
    if (docs.size > 0) this.handleChange();
  }

  private listUnloadedInstances({ doc }: Subdocument): Subdocument[] {
    return [...this.unloadedChildren].filter(
      (other) => other.doc !== doc && other.doc.guid === doc.guid,
    );
  }

  /** A move may add the new instance before it removes `child`. */
  private passToLoadedInstances(child: Subdocument): void {
    if (!child.hasOwnChanges) return;
    for (const other of this.children.values()) other.inheritUpdates(child);
  }

  /** Reports whether the unloaded `child` has failed, and its changes are saved or have no subdocument. */
  private isObsolete({ doc, failure, isInherited }: Subdocument): boolean {
    if (!hasErrorCode(failure, "deleted")) return !!failure && isInherited;
    return [...this.children.values()].every(
      (child) => child.isUnloaded || child.doc.guid !== doc.guid,
    );
  }

  private isFinished(child: Subdocument): boolean {
    if (child.state.isSaved || this.context.readOnly || this.isObsolete(child)) return true;
    // One instance suffices to wait for the stored edits.
    return (
      !child.hasOwnChanges &&
      this.listUnloadedInstances(child).some(({ failure }) => !failure || child.failure)
    );
  }

  private updateChild(child: Subdocument): void {
    if (this.children.get(child.doc) !== child) return;
    // The last changes of a subdocument that was unloaded or removed are still sent.
    if (child.isUnloaded && this.isFinished(child)) return this.removeChild(child);
    const { isSynced, isSaved } = child.state;
    const isIdle = isSynced && isSaved && !hasOpenTransaction(child.doc);
    if (isIdle) this.busyChildren.delete(child);
    else this.busyChildren.add(child);
    if (child.isUnloaded) this.unloadedChildren.add(child);
    else this.unloadedChildren.delete(child);
  }

  private removeChild(child: Subdocument): void {
    this.forgetChild(child);
    child.destroy();
  }

  private forgetChild(child: Subdocument): void {
    this.children.delete(child.doc);
    this.busyChildren.delete(child);
    this.unloadedChildren.delete(child);
  }
}

/** Yjs reports the subdocuments that a transaction has loaded only after its observers have run. */
function isLoadingSubdocuments(doc: Y.Doc): boolean {
  return listOpenTransactions(doc).some(({ subdocsLoaded }) => subdocsLoaded.size > 0);
}
