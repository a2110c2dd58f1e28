import type * as Y from "yjs";
import type { BivaneError } from "../errors.ts";
import { recordLocalTransaction } from "./cache-gap.ts";
import { guardContent } from "./guards.ts";
import { hasOpenTransaction } from "./internals.ts";
import { listChangingTransactions } from "./updates.ts";

/** The provider that an UntrackedChanges works for. */
export interface UntrackedChangesListener {
  /** `isEmpty` has become false. */
  handleChange(): void;
  reportWarning: (error: BivaneError) => void;
}

/**
 * Watches a Y.Doc while its provider has no session: before `connect`, after `disconnect` and after `destroy`.
 * It holds each instance of a subdocument whose content may be unsaved, because an unloaded one has the only copy.
 */
export class UntrackedChanges {
  /** Some changes of the root are local or imported, so no cache may have them. */
  hasLocalChanges = false;
  /** Unlike `isEmpty`, this ignores running transactions. */
  hasChanges = false;
  /** The root, and every instance that has been in its tree. Each has the function that removes its listeners. */
  private readonly watchedDocs = new Map<Y.Doc, () => void>();

  constructor(
    private readonly root: Y.Doc,
    private readonly includesSubdocuments: boolean,
    /** The instances whose content a closed session has saved or reports. A transaction removes an instance. */
    private readonly trackedDocs: Set<Y.Doc>,
    private readonly listener: UntrackedChangesListener,
  ) {
    this.watchTree(root);
  }

  get isEmpty(): boolean {
    const isChanging = (doc: Y.Doc) => listChangingTransactions(doc).length > 0;
    return !this.hasChanges && ![...this.watchedDocs.keys()].some(isChanging);
  }

  /** Removes the listeners, and returns the instances of subdocuments that have untracked content. */
  stop(): Y.Doc[] {
    const docs = [...this.watchedDocs.keys()];
    for (const removeListeners of this.watchedDocs.values()) removeListeners();
    this.watchedDocs.clear();
    return docs.filter((doc) => doc !== this.root && this.hasUntrackedContent(doc));
  }

  private hasUntrackedContent(doc: Y.Doc): boolean {
    return doc.store.clients.size > 0 && !this.trackedDocs.has(doc);
  }

  private watchTree(doc: Y.Doc): void {
    // Yjs accepts a destroyed instance again, which has lost its listeners.
    this.watchedDocs.get(doc)?.();
    const handleSubdocs = ({ added, loaded }: Record<"added" | "loaded", Set<Y.Doc>>) => {
      for (const subdoc of new Set([...added, ...loaded])) this.watchTree(subdoc);
    };
    const handleDestroy = () => this.handleUnload(doc);
    this.watchedDocs.set(doc, () => {
      doc.off("update", this.handleUpdate);
      doc.off("subdocs", handleSubdocs);
      doc.off("destroy", handleDestroy);
    });
    guardContent(doc, this.listener.reportWarning);
    doc.on("update", this.handleUpdate);
    doc.on("destroy", handleDestroy);
    this.hasChanges ||= this.hasUntrackedContent(doc);
    if (!this.includesSubdocuments) return;
    doc.on("subdocs", handleSubdocs);
    for (const subdoc of doc.subdocs) this.watchTree(subdoc);
  }

  private readonly handleUpdate = (
    _update: Uint8Array,
    origin: unknown,
    doc: Y.Doc,
    transaction: Y.Transaction,
  ): void => {
    const { local } = transaction;
    if (local) recordLocalTransaction(transaction);
    if (doc === this.root) this.hasLocalChanges ||= local || origin === null;
    this.recordChange(doc);
  };

  /** A destroyed Y.Doc does not report the end of its running transactions. */
  private handleUnload(doc: Y.Doc): void {
    if (doc === this.root) return;
    if (hasOpenTransaction(doc)) this.recordChange(doc);
    else if (!this.hasUntrackedContent(doc)) this.watchedDocs.delete(doc);
  }

  private recordChange(doc: Y.Doc): void {
    this.trackedDocs.delete(doc);
    this.hasChanges = true;
    this.listener.handleChange();
  }
}
