import { setIfUndefined } from "lib0/map";
import * as Y from "yjs";
import { BivaneError } from "../errors.ts";
import { countBelow, type Changes, IdSet } from "./id-set.ts";
import { JoinHistory } from "./join-history.ts";
import { getContent, replaceText } from "./text-items.ts";
import { iterateStructs } from "./updates.ts";

const SURROGATE_RUNS = /[\ud800-\udfff]+/g;
const UNPAIRED_SURROGATES = /\p{Surrogate}/gu;
const HIGH_SURROGATE = /[\ud800-\udbff]/;
const STARTS_WITH_WHOLE_CHARACTER = /^\P{Surrogate}/u;

/** A client's runs of consecutive surrogates, and the rising clocks at which they start. */
interface Runs {
  clocks: number[];
  texts: string[];
}

/**
 * Keeps an editor's text equal to the stored text when a change divides a surrogate pair, as
 * CodeMirror's does when an input method replaces one emoji by another. Yjs turns both halves of a
 * divided pair into U+FFFD without telling the editor, and UTF-8 does the same to an inserted half.
 * This class remembers the original halves, and inserts each pair that they now form as a whole.
 */
export class SurrogateRepair {
  /** Every run of surrogates that was inserted, and each code unit after a high one, by client. */
  private readonly runs = new Map<number, Runs>();
  private readonly joins: JoinHistory;

  constructor(
    private readonly doc: Y.Doc,
    private readonly reportWarning: (error: BivaneError) => void,
  ) {
    this.joins = new JoinHistory(doc);
  }

  /** Lets an undo or a redo find the pairs that have been inserted again. */
  readonly prepareTransaction = (transaction: Y.Transaction): void => {
    const origin: unknown = transaction.origin;
    if (!(origin instanceof Y.UndoManager) || this.doc._transactionCleanups.length > 1) return;
    const stack = origin.undoing ? origin.undoStack : origin.redoStack;
    this.restoreDeletedText(this.joins.prepareUndo(transaction, stack));
  };

  /** Remembers the surrogates among `insertions`, and returns the IDs of the unpaired ones. */
  recordInsertions(insertions: IdSet): Y.ID[] {
    const unpairedIds: Y.ID[] = [];
    for (const [struct, start, end] of iterateStructs(this.doc, insertions)) {
      const { id } = struct;
      const inserted = sliceText(struct, start, end);
      this.recordSuccessor(id.client, start, inserted.charAt(0));
      for (const { 0: text, index: offset } of inserted.matchAll(SURROGATE_RUNS)) {
        const clock = start + offset;
        this.recordRun(id.client, clock, text);
        this.recordSuccessor(id.client, clock + text.length, inserted.charAt(offset + text.length));
        for (const { index } of text.matchAll(UNPAIRED_SURROGATES)) {
          unpairedIds.push(Y.createID(id.client, clock + index));
        }
      }
    }
    return unpairedIds;
  }

  /**
   * When Yjs splits an item after an unpaired high surrogate, it overwrites the next code unit with U+FFFD.
   * Restores those code units. Must run before anything observes or encodes `transaction`.
   */
  restoreSuccessors(transaction: Y.Transaction): void {
    for (const { id } of transaction._mergeStructs) {
      const original = this.getOriginal(id);
      if (!original) continue;
      this.restoreCharacter(id, original);
      // An undo has copied the U+FFFD. The update of an earlier transaction includes a nested one's copy.
      const { redone } = Y.getItem(this.doc.store, id);
      if (!redone || transaction !== this.doc._transactionCleanups[0]) continue;
      const isNewCopy = redone.clock >= (transaction.beforeState.get(redone.client) ?? 0);
      if (isNewCopy) this.restoreCharacter(redone, original);
    }
  }

  /** Restores each pair that `transaction` has split without a change, and that Yjs has merged again. */
  restoreMergedPairs(transaction: Y.Transaction): void {
    for (const { id } of transaction._mergeStructs) {
      const halves = [Y.createID(id.client, id.clock - 1), id];
      if (!this.getOriginalPair(halves)) continue;
      const item = Y.getItem(this.doc.store, id);
      if (item.deleted || item.id.clock === id.clock) continue;
      for (const half of halves) this.restoreCodeUnit(half);
    }
  }

  /** Repairs the changes of a local transaction with `origin`, which has inserted `unpairedIds`. */
  repairChanges({ insertions, deletions }: Changes, unpairedIds: Y.ID[], origin: unknown): void {
    const ids = [...unpairedIds];
    this.restoreDeletedPairs(deletions);
    for (const [client, ...boundaries] of deletions) {
      for (const clock of boundaries) {
        const halves = [Y.createID(client, clock - 1), Y.createID(client, clock)];
        if (!this.getOriginalPair(halves)) continue;
        ids.push(...halves);
        for (const id of halves) this.restoreCodeUnit(id);
      }
    }
    if (ids.length === 0) return;
    const restoredIds = origin instanceof Y.UndoManager ? insertions : new IdSet();
    // The editor already shows these pairs, and ignores a transaction with its own origin.
    this.doc.transact(() => {
      ids.forEach((id) => this.joinPair(id, restoredIds));
      if (!restoredIds.isEmpty) this.joinSeparatedPairs(ids, restoredIds);
    }, origin);
    // It must show U+FFFD for what is left, but cannot take a change while it is making one.
    queueMicrotask(() => this.doc.transact(() => ids.forEach((id) => this.replaceHalf(id)), this));
  }

  private recordRun(client: number, clock: number, text: string): void {
    const runs = setIfUndefined(this.runs, client, (): Runs => ({ clocks: [], texts: [] }));
    runs.clocks.push(clock);
    runs.texts.push(text);
  }

  /** Remembers `codeUnit` if it is no surrogate, and the code unit before `clock` is a high one. */
  private recordSuccessor(client: number, clock: number, codeUnit: string): void {
    const previous = this.getOriginal(Y.createID(client, clock - 1));
    if (HIGH_SURROGATE.test(previous) && STARTS_WITH_WHOLE_CHARACTER.test(codeUnit))
      this.recordRun(client, clock, codeUnit);
  }

  /** Writes `codeUnit` at `id`, unless it would be an unpaired surrogate in its item. */
  private restoreCharacter(id: Y.ID, codeUnit: string): void {
    const next = sliceText(Y.getItem(this.doc.store, id), id.clock + 1, id.clock + 2);
    if (STARTS_WITH_WHOLE_CHARACTER.test(codeUnit + next)) this.setCodeUnit(id, codeUnit);
  }

  private joinPair(id: Y.ID, restoredIds: IdSet): void {
    const { text, index = 0 } = this.locateCodeUnit(id) ?? {};
    if (!text) return;
    for (const start of [index, Math.max(0, index - 1)]) {
      const getId = (at: number) => Y.createRelativePositionFromTypeIndex(text, at).item;
      const halves = [getId(start), getId(start + 1)].filter((half) => half !== null);
      const pair = this.getOriginalPair(halves);
      if (!pair) continue;
      this.joins.recordJoin(halves, replaceText(text, start, halves, pair), restoredIds);
      return halves.forEach((half) => this.restoreCodeUnit(half));
    }
  }

  /**
   * An undo restores the halves of a pair under consecutive IDs, but another author may have inserted text
   * between them. An editor's difference keeps the common prefix, so the low half has the pair's position.
   */
  private joinSeparatedPairs(unpairedIds: Y.ID[], restoredIds: IdSet): void {
    for (const [index, lowId] of unpairedIds.entries()) {
      const highId = Y.createID(lowId.client, lowId.clock - 1);
      const halves = [highId, lowId];
      const pair = this.getOriginalPair(halves);
      if (!pair || !Y.compareIDs(unpairedIds[index - 1] ?? null, highId)) continue;
      const high = this.locateCodeUnit(highId);
      if (!high || this.locateCodeUnit(lowId)?.text !== high.text) continue;
      high.text.delete(high.index, 1);
      const low = this.locateCodeUnit(lowId)!;
      this.joins.recordJoin(halves, replaceText(low.text, low.index, [lowId], pair), restoredIds);
    }
  }

  private replaceHalf(id: Y.ID): void {
    const { text, index = 0 } = this.locateCodeUnit(id) ?? {};
    if (!text) return;
    // A split after a high surrogate would turn the next code unit into U+FFFD too.
    this.setCodeUnit(id, "\ufffd");
    replaceText(text, index, [id], "\ufffd");
    const message = `replaced an unpaired surrogate at index ${index} with U+FFFD`;
    this.reportWarning(new BivaneError("invalid_text", message));
  }

  /** Returns the position of the code unit `id`, unless it is deleted. */
  private locateCodeUnit(id: Y.ID): { text: Y.Text; index: number } | undefined {
    const { deleted, parent } = Y.getItem(this.doc.store, id);
    if (deleted || !(parent instanceof Y.Text)) return undefined;
    const position = new Y.RelativePosition(null, null, id);
    const { index } = Y.createAbsolutePositionFromRelativePosition(position, this.doc)!;
    return { text: parent, index };
  }

  /** Yjs merges deleted items, and writes U+FFFD when it splits them again after a high surrogate. */
  private restoreDeletedText(deletions: IdSet): void {
    for (const id of this.findReplacedHalves(deletions)) this.restoreCodeUnit(id);
  }

  /** A transaction may divide a pair and then delete both halves, which an undo must restore whole. */
  private restoreDeletedPairs(deletions: IdSet): void {
    for (const { client, clock } of this.findReplacedHalves(deletions)) {
      const halves = [Y.createID(client, clock), Y.createID(client, clock + 1)];
      if (!deletions.hasRange(client, clock, clock + 2) || !this.getOriginalPair(halves)) continue;
      for (const id of halves) this.restoreCodeUnit(id);
    }
  }

  /** Yields those of `ids` that were inserted as a surrogate, and are now U+FFFD. */
  private *findReplacedHalves(ids: IdSet): Generator<Y.ID> {
    for (const [struct, start, end] of iterateStructs(this.doc, ids)) {
      for (const { index } of sliceText(struct, start, end).matchAll(/\ufffd/g)) {
        const id = Y.createID(struct.id.client, start + index);
        if (this.getOriginal(id)) yield id;
      }
    }
  }

  /** An undo inserts a copy of deleted content, so a deleted half must not stay U+FFFD. */
  private restoreCodeUnit(id: Y.ID): void {
    this.setCodeUnit(id, this.getOriginal(id));
  }

  private setCodeUnit(id: Y.ID, codeUnit: string): void {
    const item = Y.getItem(this.doc.store, id);
    const content = getContent(item);
    if (!content) return;
    const { str } = content;
    const offset = id.clock - item.id.clock;
    // The parts of a split item share one string. A new string would be a copy that each left part retains.
    if (str[offset] === codeUnit) return;
    content.str = str.slice(0, offset) + codeUnit + str.slice(offset + 1);
  }

  /** Returns the surrogate pair that the code units `ids` were inserted as, if they form one. */
  private getOriginalPair(ids: Y.ID[]): string | undefined {
    const pair = ids.map((id) => this.getOriginal(id)).join("");
    return pair.codePointAt(0)! > 0xffff ? pair : undefined;
  }

  /** Returns the code unit that was inserted as `id`, or "" if `runs` does not have it. */
  private getOriginal({ client, clock }: Y.ID): string {
    const { clocks = [], texts = [] } = this.runs.get(client) ?? {};
    const index = countBelow(clocks, clock + 1) - 1;
    return texts[index]?.[clock - clocks[index]!] ?? "";
  }
}

function sliceText(struct: Y.Item | Y.GC, start: number, end: number): string {
  return getContent(struct)?.str.slice(start - struct.id.clock, end - struct.id.clock) ?? "";
}
