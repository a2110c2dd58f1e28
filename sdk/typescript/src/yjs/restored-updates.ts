import * as Y from "yjs";
import { Deferred } from "../async.ts";
import type { QueueMetadata } from "../edit-store.ts";
import { BivaneError } from "../errors.ts";
import type { ChangeTracker } from "./change-tracker.ts";
import type { ConflictDetector } from "./conflicts.ts";
import { IdSet } from "./id-set.ts";
import {
  computeStateDigest,
  getDependencies,
  getDocumentChanges,
  hasIntegrated,
  type Update,
} from "./updates.ts";

interface RestoredUpdate extends Update {
  dependencies: IdSet;
}

/** The updates that one earlier session left in the local store. */
interface RestoredQueue {
  clientId: string;
  /** Those that are not applied yet, in their author's order. */
  updates: RestoredUpdate[];
  /** The session may have received content that its queue does not contain. */
  wasOpened: boolean;
  /** See QueueMetadata.isUnwritten. */
  isUnwritten?: boolean;
  /** See QueueMetadata.stateDigest. */
  stateDigest?: string;
  /** What the authors of this queue and of the earlier ones have inserted, and not saved. */
  drafts: IdSet;
  /** Why the synced Y.Doc cannot take the first of `updates`. */
  refusal?: BivaneError;
  saved: Deferred;
}

/**
 * Holds updates from the local store until a Y.Doc can take them whole and in order. Yjs applies the
 * deletions of an update at once, even while its insertions wait for a dependency, and an editor then
 * deletes the parents that it finds empty.
 */
export class RestoredUpdates {
  /** An update that waits for the sync deletes content that the Y.Doc shows. Each release computes it. */
  deletesShownContent = false;
  /** A queue was added after the last release. */
  hasNewQueue = false;
  private queues: RestoredQueue[] = [];
  /** The drafts of all queues, including the updates that have left them. */
  private readonly drafts = new IdSet();

  constructor(
    private readonly doc: Y.Doc,
    private readonly tracker: ChangeTracker,
    private readonly detector: ConflictDetector,
    private readonly reportWarning: (error: BivaneError) => void,
  ) {}

  get isEmpty(): boolean {
    return this.queues.length === 0;
  }

  get refusal(): BivaneError | undefined {
    return this.queues.find(({ refusal }) => refusal)?.refusal;
  }

  get pendingCount(): number {
    return this.queues.reduce((count, { updates }) => count + updates.length, 0);
  }

  /** Holds at least one update of the session `clientId`, and resolves when all are saved. */
  addQueue(clientId: string, updates: Update[], metadata?: QueueMetadata): Promise<void> {
    const wasOpened = !metadata || metadata.historyId !== undefined;
    const saved = new Deferred();
    const held = updates.map((update) => ({ ...update, dependencies: getDependencies(update) }));
    for (const [client, start, end] of mergeInsertions(updates)) {
      if (client === (metadata?.yjsClientId ?? client)) this.drafts.addRange(client, start, end);
    }
    const drafts = new IdSet();
    drafts.addAll(this.drafts);
    this.queues.push({
      clientId,
      updates: held,
      wasOpened,
      isUnwritten: metadata?.isUnwritten,
      stateDigest: metadata?.stateDigest,
      drafts,
      saved,
    });
    this.hasNewQueue = true;
    return saved.promise;
  }

  /**
   * Applies and queues what the Y.Doc can take, within the caller's transaction. `isSynced` says that
   * the Y.Doc has all of the document.
   */
  releaseUpdates(isSynced: boolean, applyUpdate: (update: Update) => void): void {
    const matching = isSynced ? this.queues : this.selectMatchingQueues();
    const queues = isSynced ? this.queues : this.omitOutdatedQueues(matching);
    // Each queue is first compared with the content of the earlier ones. The last group is for queues
    // that need each other, as when a later session has stored again what a restore had lost.
    for (const group of [...queues.map((queue) => [queue]), queues]) {
      const prefixes = this.selectPrefixes(group, matching);
      for (const prefix of prefixes) prefix.forEach(applyUpdate);
      group.forEach((queue, index) => this.queueUpdates(queue, prefixes[index]!));
    }
    this.queues = this.queues.filter(({ updates }) => updates.length > 0);
    if (isSynced) this.queues.forEach((queue) => this.reportQueue(queue));
    this.deletesShownContent = !this.selectShownDeletions().isEmpty;
    this.hasNewQueue = false;
  }

  /** A queue with a refusal does not count. It may wait for ever, and its user has been told so. */
  private selectShownDeletions(): IdSet {
    const waiting = new IdSet();
    for (const { updates } of this.queues.filter(({ refusal }) => !refusal))
      for (const { changes } of updates) waiting.addAll(changes.deletions);
    if (waiting.isEmpty) return waiting;
    const { insertions, deletions } = getDocumentChanges(this.doc);
    return waiting.intersect(insertions).subtract(deletions);
  }

  /** Returns each queue with which the Y.Doc has just the insertions that this queue's author saw last. */
  private selectMatchingQueues(): RestoredQueue[] {
    const matching: RestoredQueue[] = [];
    for (const queue of this.queues) {
      const insertions = mergeInsertions([...matching, queue].flatMap(({ updates }) => updates));
      if (queue.stateDigest === computeStateDigest(this.doc, insertions)) matching.push(queue);
    }
    return matching;
  }

  /**
   * Returns the queues without those whose applicable prefix inserts content that a waiting update
   * deletes. What the user types into such content would be deleted with it at the sync.
   */
  private omitOutdatedQueues(matching: RestoredQueue[]): RestoredQueue[] {
    const shown = getDocumentChanges(this.doc).insertions;
    for (let { queues } = this; ;) {
      const prefixes = this.selectPrefixes(queues, matching);
      const applicable = new Set(prefixes.flat());
      const [applied, waiting] = [new IdSet(), new IdSet()];
      for (const update of this.queues.flatMap(({ updates }) => updates)) {
        (applicable.has(update) ? applied : waiting).addAll(update.changes.deletions);
      }
      const outdated = waiting.subtract(applied).subtract(shown);
      const current = queues.filter((_, index) =>
        prefixes[index]!.every(({ changes }) => changes.insertions.intersect(outdated).isEmpty),
      );
      if (current.length === queues.length) return queues;
      queues = current;
    }
  }

  /**
   * Returns the longest prefixes of `queues` that together have all their dependencies. The Y.Doc
   * has the saved content that the authors of the `matching` queues saw.
   */
  private selectPrefixes(queues: RestoredQueue[], matching: RestoredQueue[]): RestoredUpdate[][] {
    const { doc } = this;
    let deleted: IdSet | undefined;
    // An update does not name the content that its author saw beside what it deletes. Without that
    // content, the deletion may leave a parent empty. The drafts hold all of an unsaved parent.
    const deletesSavedContent = ({ changes: { deletions } }: Update, drafts: IdSet) => {
      deleted ??= getDocumentChanges(doc).deletions;
      return !deletions.subtract(drafts).subtract(deleted).isEmpty;
    };
    let prefixes = queues.map((queue) => {
      const hasSeenContent = !queue.wasOpened || matching.includes(queue);
      return takeWhile(
        queue.updates,
        (update) =>
          (hasSeenContent || !deletesSavedContent(update, queue.drafts)) &&
          !this.detector.findConflict(update),
      );
    });
    for (let count = Infinity; count > prefixes.flat().length;) {
      const candidates = prefixes.flat();
      count = candidates.length;
      const inserted = mergeInsertions(candidates);
      prefixes = prefixes.map((prefix) =>
        takeWhile(prefix, ({ dependencies }) =>
          hasIntegrated(doc, dependencies.subtract(inserted)),
        ),
      );
    }
    return prefixes;
  }

  /** Moves `prefix` from `queue` to the tracker, up to an update on which Yjs has failed. */
  private queueUpdates(queue: RestoredQueue, prefix: Update[]): void {
    const applied = takeWhile(prefix, ({ changes }) => hasIntegrated(this.doc, changes.insertions));
    if (applied.length === 0) return;
    queue.updates = queue.updates.slice(applied.length);
    const handleSaved = queue.updates.length === 0 ? queue.saved.resolve : undefined;
    this.tracker.queueRestoredUpdates(applied, handleSaved, queue.isUnwritten);
  }

  private reportQueue(queue: RestoredQueue): void {
    if (queue.refusal) return;
    const cause =
      this.detector.findConflict(queue.updates[0]!) ??
      new BivaneError("missing_yjs_dependency", "they depend on content that the document lacks");
    const message = `${queue.updates.length} updates of client ${queue.clientId} stay in the store: ${cause.message}`;
    queue.refusal = new BivaneError(cause.code, message);
    this.reportWarning(queue.refusal);
  }
}

function mergeInsertions(updates: Update[]): IdSet {
  const ids = new IdSet();
  for (const { changes } of updates) ids.addAll(changes.insertions);
  return ids;
}

/** Returns the elements of `values` before the first that fails `predicate`. */
function takeWhile<T>(values: T[], predicate: (value: T) => boolean): T[] {
  const index = values.findIndex((value) => !predicate(value));
  return index < 0 ? values : values.slice(0, index);
}
