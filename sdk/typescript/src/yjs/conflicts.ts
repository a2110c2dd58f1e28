/** Finds IDs that name different content in a Y.Doc and in an update. Yjs ignores the second content. */
import { setIfUndefined } from "lib0/map";
import * as Y from "yjs";
import { BivaneError } from "../errors.ts";
import { haveSameContent, reencodeName } from "./content-equality.ts";
import { IdSet } from "./id-set.ts";
import { getHoldingItem } from "./internals.ts";
import { iterateStructs, type Update } from "./updates.ts";

const knownValuesByDoc = new WeakMap<Y.Doc, Map<string, IdSet>>();

/** Compares one Y.Doc with the updates of the document `documentId`. */
export class ConflictDetector {
  /** The first conflict with the document's own content. The Y.Doc can then never be saved. */
  conflict?: BivaneError;
  /** The IDs that pages have brought. Among the document's edits, every reader has the same winner. */
  private received = new IdSet();
  /**
   * The IDs whose values are not compared, also by later providers. A Y.Doc keeps the application's own
   * objects, so a difference there shows that one was modified after it had been encoded.
   */
  private readonly knownValues: IdSet;

  constructor(
    private readonly doc: Y.Doc,
    documentId: string,
    /** Returns the Y.Doc's unsaved updates, which have its values as they were encoded. */
    private readonly listOwnUpdates: () => Update[] = () => [],
  ) {
    const byDocumentId = knownValuesByDoc.get(doc) ?? new Map<string, IdSet>();
    knownValuesByDoc.set(doc, byDocumentId);
    this.knownValues = setIfUndefined(byDocumentId, documentId, () => new IdSet());
  }

  /** Compares an update of the document, before the Y.Doc receives it. */
  recordReceived(update: Update): void {
    const { insertions } = update.changes;
    this.conflict ??= this.findConflict(update, insertions.subtract(this.received));
    this.received.addAll(insertions);
  }

  /** Takes note that the values of `ids` were encoded for the document or for a cache. */
  recordKnownValues(ids: IdSet): void {
    if (!this.conflict) this.knownValues.addAll(ids);
  }

  resetHistory(): void {
    this.received = new IdSet();
  }

  /** Returns an error if the Y.Doc has other content than `update` under one of `inserted`. */
  findConflict({ data, changes }: Update, inserted = changes.insertions): BivaneError | undefined {
    const { doc } = this;
    const common = new IdSet();
    for (const [client, start, end] of inserted) {
      common.addRange(client, start, Math.min(end, Y.getState(doc.store, client)));
    }
    if (common.isEmpty) return undefined;
    let ownItems: Y.Item[] | undefined;
    const getOwnItems = () => (ownItems ??= this.listOwnUpdates().flatMap(decodeItems));
    for (const remote of decodeItems({ data })) {
      const { client, clock } = remote.id;
      const ids = new IdSet();
      ids.addRange(client, clock, clock + remote.length);
      for (const [local, start, end] of iterateStructs(doc, ids.intersect(common))) {
        if (!(local instanceof Y.Item)) continue;
        const isKnown = local.deleted || this.knownValues.hasRange(client, start, end);
        const isSame =
          (isKnown && hasMutableContent(local)) ||
          haveSameContent(local, remote, start, end) ||
          (hasMutableContent(local) && hasContentOf(getOwnItems(), remote, start, end));
        if (isSame && haveSamePosition(local, remote, start)) continue;
        const message = `two Y.Docs have written different content with clientID ${client} at clock ${start}`;
        return new BivaneError("yjs_id_conflict", message);
      }
    }
    return undefined;
  }
}

function decodeItems({ data }: Pick<Update, "data">): Y.Item[] {
  return Y.decodeUpdate(data).structs.filter((struct) => struct instanceof Y.Item);
}

/** Reports whether `items` together have the content of `remote` from `start` to `end`. */
function hasContentOf(items: Y.Item[], remote: Y.Item, start: number, end: number): boolean {
  const { client } = remote.id;
  const matching = new IdSet();
  for (const item of items) {
    const [first, last] = [
      Math.max(start, item.id.clock),
      Math.min(end, item.id.clock + item.length),
    ];
    if (item.id.client === client && first < last && haveSameContent(item, remote, first, last))
      matching.addRange(client, first, last);
  }
  return matching.hasRange(client, start, end);
}

function hasMutableContent({ content }: Y.Item): boolean {
  if (content instanceof Y.ContentAny)
    return content.arr.some((value) => typeof value === "object");
  return !(content instanceof Y.ContentString || content instanceof Y.ContentType);
}

/** Compares an integrated item and a decoded one at the clock `start`. */
function haveSamePosition(local: Y.Item, remote: Y.Item, start: number): boolean {
  const getOrigin = ({ id, origin }: Y.Item) =>
    start > id.clock ? Y.createID(id.client, start - 1) : origin;
  if (!Y.compareIDs(getOrigin(local), getOrigin(remote))) return false;
  if (!Y.compareIDs(local.rightOrigin, remote.rightOrigin)) return false;
  return !!(getOrigin(remote) ?? remote.rightOrigin) || haveSameParent(local, remote);
}

/** A decoded item names its parent by an ID, or by the key of a root type. */
function haveSameParent(local: Y.Item, remote: Y.Item): boolean {
  if (reencodeName(local.parentSub) !== remote.parentSub) return false;
  const type = local.parent as Y.AbstractType<unknown>;
  const parent = remote.parent as Y.ID | string;
  if (typeof parent !== "string") return Y.compareIDs(getHoldingItem(type)?.id ?? null, parent);
  if (type.doc!.share.get(parent) === type) return true;
  return !getHoldingItem(type) && reencodeName(Y.findRootTypeKey(type)) === parent;
}
