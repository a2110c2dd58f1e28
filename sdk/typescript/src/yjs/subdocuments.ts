import type * as Y from "yjs";
import { hasErrorCode } from "../errors.ts";
import { mergeStates, type SessionState } from "../state.ts";
import type { ClosedInstances } from "./closed-instances.ts";
import type { SyncContext } from "./document-sync.ts";
import { getHoldingItem, hasOpenTransaction, listOpenTransactions } from "./internals.ts";
import { Subdocument } from "./subdocument.ts";

/**
 * Synchronises the subdocuments of a Y.Doc, at any depth, once they are loaded or changed.
 *
 * An unload is like the close of a page, and a reload like the next page load. The instance writes its unsaved changes to
 * the store, and the next one takes them from there. Until then, ClosedInstances sends them.
 */
export class Subdocuments {
  private readonly children = new Map<Y.Doc, Subdocument>();
  /** The children that are not synced, saved and editable, or have a running transaction. A keystroke visits only these. */
  private readonly busyChildren = new Set<Subdocument>();
  /** The children that were unloaded in a transaction of their own. They close when that has ended. */
  private readonly closingChildren = new Set<Subdocument>();
  /** The transactions that were running when their subdocument was unloaded. Yjs still appends to each array. */
  private readonly unreportedTransactions = new Set<readonly Y.Transaction[]>();
  private isDestroyed = false;

  constructor(
    private readonly context: SyncContext,
    private readonly rootDocumentId: string,
    private readonly root: Y.Doc,
    private readonly closedInstances: ClosedInstances,
    private readonly handleChange: () => void,
  ) {
    this.watchDocument(root);
  }

  /** DocumentSync.losesTyping holds for a loaded instance. */
  get losesTyping(): boolean {
    return [...this.busyChildren].some(({ losesTyping }) => losesTyping);
  }

  /** Returns the state of the root document and all open instances together. */
  mergeState(rootState: SessionState): SessionState {
    const busyChildren = [...this.busyChildren];
    const merged = mergeStates([rootState, ...busyChildren.map(({ state }) => state)]);
    merged.isSynced &&= ![this.root, ...busyChildren.map(({ doc }) => doc)].some(
      isLoadingSubdocuments,
    );
    merged.isSaved &&= this.listUnreportedDocs().length === 0;
    return merged;
  }

  /** Returns the instances that have no unsaved changes. */
  listSavedDocs(): Y.Doc[] {
    return [...this.children.values()]
      .filter(({ hasUnsavedChanges }) => !hasUnsavedChanges)
      .map(({ doc }) => doc);
  }

  /** Stores and sends the content of those of `docs` that were unloaded before this object existed. */
  storeUnloadedDocs(docs: Y.Doc[]): void {
    for (const doc of docs.filter((doc) => !this.children.has(doc))) this.addUnloadedChild(doc);
  }

  destroy(): void {
    this.closeUnloadedChildren();
    this.isDestroyed = true;
    this.root.off("subdocs", this.handleSubdocs);
    for (const child of [...this.children.values()]) this.closeChild(child);
  }

  private watchDocument(doc: Y.Doc): void {
    doc.on("subdocs", this.handleSubdocs);
    for (const subdoc of doc.subdocs) this.addChild(subdoc, subdoc.shouldLoad);
  }

  private readonly handleSubdocs = ({ added, loaded }: Record<"added" | "loaded", Set<Y.Doc>>) => {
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
    const previous = this.children.get(doc);
    if (previous && this.closingChildren.has(previous)) this.closeUnloadedChild(previous);
    if (!this.children.has(doc)) {
      const documentId = `${this.rootDocumentId}/${doc.guid}`;
      const context = { ...this.context, rootId: this.rootDocumentId };
      const child: Subdocument = new Subdocument(context, documentId, doc, {
        handleTransactionStart: () => this.busyChildren.add(child),
        handleOpen: () => this.closedInstances.stopSending(documentId),
        handleUnload: () => this.handleUnload(child),
        handleChange: () => {
          if (this.children.get(doc) !== child) return;
          this.updateChild(child);
          this.handleChange();
        },
      });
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
    for (const nested of doc.subdocs) this.unloadTree(nested);
    const child = this.children.get(doc);
    if (child) this.handleUnload(child);
  }

  private handleUnload(child: Subdocument): void {
    if (hasOpenTransaction(child.doc)) {
      // The running transactions may still change it, and emit no "subdocs" for what they add.
      this.unreportedTransactions.add(listOpenTransactions(child.doc));
      this.closingChildren.add(child);
      queueMicrotask(() => {
        this.closeUnloadedChildren();
        this.handleChange();
      });
    } else {
      this.closeUnloadedChild(child);
    }
    this.handleChange();
  }

  /** Returns the instances that `unreportedTransactions` have added, and whose content no child tracks. */
  private listUnreportedDocs(): Y.Doc[] {
    return [...this.unreportedTransactions]
      .flat()
      .flatMap(({ subdocsAdded, subdocsLoaded }) => [...subdocsAdded, ...subdocsLoaded])
      .filter((doc) => doc.store.clients.size > 0 && !this.children.has(doc));
  }

  private closeUnloadedChildren(): void {
    if (this.isDestroyed) return;
    for (const child of [...this.closingChildren]) this.closeUnloadedChild(child);
    const docs = new Set(this.listUnreportedDocs());
    this.unreportedTransactions.clear();
    for (const doc of docs) this.addUnloadedChild(doc);
  }

  private closeUnloadedChild(child: Subdocument): void {
    if (this.children.get(child.doc) !== child) return;
    child.storeAllChanges();
    this.closeChild(child);
  }

  private closeChild(child: Subdocument): void {
    const { doc, documentId, failure, hasUnsavedChanges, storedSettings } = child;
    doc.off("subdocs", this.handleSubdocs);
    this.children.delete(doc);
    this.busyChildren.delete(child);
    this.closingChildren.delete(child);
    child.destroy();
    if (!hasUnsavedChanges || this.context.readOnly) return;
    const instances = [...this.children.values()].filter(
      (other) => other.documentId === documentId && !this.isDestroyed,
    );
    // A move may add the new instance before it removes `child`.
    const successors = instances.filter(({ isOpen }) => isOpen);
    if (hasErrorCode(failure, "deleted")) {
      for (const instance of instances) instance.inheritDeletion(failure);
    } else if (successors.length > 0) {
      for (const successor of successors) successor.takeReleasedQueues();
    } else if (storedSettings) {
      const yjs = { ...storedSettings, keepDeleted: !doc.gc };
      this.closedInstances.startSending(documentId, yjs, failure);
    }
    for (const instance of instances) this.updateChild(instance);
  }

  private updateChild(child: Subdocument): void {
    const { isSynced, isSaved } = child.state;
    const isIdle = isSynced && isSaved && !child.losesTyping && !hasOpenTransaction(child.doc);
    if (isIdle) this.busyChildren.delete(child);
    else this.busyChildren.add(child);
  }
}

/** Yjs reports the subdocuments that a transaction has loaded only after its observers have run. */
function isLoadingSubdocuments(doc: Y.Doc): boolean {
  return listOpenTransactions(doc).some(({ subdocsLoaded }) => subdocsLoaded.size > 0);
}
