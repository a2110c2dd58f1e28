import * as Y from "yjs";
import { BivaneError } from "../errors.ts";
import type { ChangeTracker } from "./change-tracker.ts";
import { Changes, IdSet } from "./id-set.ts";
import { getTransactionChanges, omitImpliedDeletions, parseUpdate } from "./updates.ts";

const REFUSAL = new BivaneError(
  "missing_yjs_dependency",
  "the Y.Doc has half of a change from a cache that lacks an earlier one: clear that cache, and load a new Y.Doc",
);

/** The deletions of the local transactions that a Y.Doc has had while its provider had no session. */
const untrackedDeletions = new WeakMap<Y.Doc, IdSet>();

/** Tells the later CacheGapDetectors of its Y.Doc that the deletions of `transaction` are not from a cache. */
export function recordLocalTransaction(transaction: Y.Transaction): void {
  const deletions = untrackedDeletions.get(transaction.doc) ?? new IdSet();
  deletions.addAll(getTransactionChanges(transaction).deletions);
  untrackedDeletions.set(transaction.doc, deletions);
}

/**
 * Finds half of a change in a Y.Doc. If a cache lacks an update, Yjs applies the deletions of a later one, and keeps
 * its insertions pending. To send those deletions would lose saved content.
 */
export class CacheGapDetector {
  /** The deletions that neither a local transaction nor the provider has made. */
  private readonly foreignDeletions = new IdSet();
  private pending?: { update: Uint8Array; insertions: IdSet };

  constructor(
    private readonly doc: Y.Doc,
    private readonly tracker: ChangeTracker,
  ) {}

  recordForeignDeletions(deletions: IdSet): void {
    const local = untrackedDeletions.get(this.doc);
    this.foreignDeletions.addAll(local ? deletions.subtract(local) : deletions);
  }

  /** Set while the document is not known to have both the pending insertions and those deletions. */
  get refusal(): BivaneError | undefined {
    const update = this.doc.store.pendingStructs?.update;
    if (!update) return undefined;
    if (this.pending?.update !== update) {
      const { insertions } = parseUpdate(Y.convertUpdateFormatV2ToV1(update))!.changes;
      this.pending = { update, insertions };
    }
    const missing = this.tracker.omitStored(
      new Changes(this.pending.insertions, this.foreignDeletions),
    );
    if (missing.insertions.isEmpty) return undefined;
    return omitImpliedDeletions(this.doc, missing).deletions.isEmpty ? undefined : REFUSAL;
  }
}
