/** Finds IDs that name different content in a Y.Doc and in an update. Yjs ignores the second content. */
import { equalFlat } from "lib0/array";
import * as Y from "yjs";
import { BivaneError } from "../errors.ts";
import { IdSet } from "./id-set.ts";
import { iterateStructs, type Update } from "./updates.ts";

/** Yjs and UTF-8 both turn half of a surrogate pair into U+FFFD. */
const SURROGATES = /[\ud800-\udfff]/g;

/** Returns an error if `doc` has other content under an ID that `update` inserts, outside `verified`. */
export function findConflict(
  doc: Y.Doc,
  { data, changes }: Update,
  verified = new IdSet(),
): BivaneError | undefined {
  const common = new IdSet();
  for (const [client, start, end] of changes.insertions.subtract(verified)) {
    common.addRange(client, start, Math.min(end, Y.getState(doc.store, client)));
  }
  if (common.isEmpty) return undefined;
  for (const remote of Y.decodeUpdate(data).structs) {
    if (!(remote instanceof Y.Item)) continue;
    const { client, clock } = remote.id;
    const ids = new IdSet();
    ids.addRange(client, clock, clock + remote.length);
    for (const [local, start, end] of iterateStructs(doc, ids.subtract(ids.subtract(common)))) {
      if (!(local instanceof Y.Item) || areItemsEqual(local, remote, start, end)) continue;
      const message = `two Y.Docs have written different content with clientID ${client} at clock ${start}`;
      return new BivaneError("yjs_id_conflict", message);
    }
  }
  return undefined;
}

/** Compares the clocks from `start` to `end` of an integrated item and of a decoded one. */
function areItemsEqual(local: Y.Item, remote: Y.Item, start: number, end: number): boolean {
  const getOrigin = ({ id, origin }: Y.Item) =>
    start > id.clock ? Y.createID(id.client, start - 1) : origin;
  if (!Y.compareIDs(getOrigin(local), getOrigin(remote))) return false;
  if (!Y.compareIDs(local.rightOrigin, remote.rightOrigin)) return false;
  if (!getOrigin(remote) && !remote.rightOrigin && !haveSameParent(local, remote)) return false;
  if ([local, remote].some(({ content }) => content instanceof Y.ContentDeleted)) return true;
  return (
    local.content.getRef() === remote.content.getRef() &&
    equalFlat<unknown>(sliceContent(local, start, end), sliceContent(remote, start, end))
  );
}

/** A decoded item names its parent by an ID, or by the key of a root type. */
function haveSameParent(local: Y.Item, remote: Y.Item): boolean {
  if (local.parentSub !== remote.parentSub) return false;
  const type = local.parent as Y.AbstractType<unknown>;
  const parent = remote.parent as Y.ID | string;
  if (typeof parent === "string") return type.doc!.share.get(parent) === type;
  return Y.compareIDs(type._item?.id ?? null, parent);
}

/** Returns the text or the encoding of the clocks from `start` to `end` of `item`. */
function sliceContent({ id, content }: Y.Item, start: number, end: number): string | Uint8Array {
  const range = [start - id.clock, end - id.clock] as const;
  if (content instanceof Y.ContentString) {
    return content.str.slice(...range).replace(SURROGATES, "\ufffd");
  }
  const encoder = new Y.UpdateEncoderV1();
  const isList = content instanceof Y.ContentAny || content instanceof Y.ContentJSON;
  if (isList) encoder.writeAny(content.arr.slice(...range));
  else content.write(encoder, 0);
  return encoder.toUint8Array();
}
