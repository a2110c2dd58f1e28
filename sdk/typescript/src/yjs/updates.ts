/** Converts between Changes and the updates, transactions and documents of Yjs. */
import { toBase64 } from "lib0/buffer";
import { writeVarUint } from "lib0/encoding";
import { digest } from "lib0/hash/sha256";
import { setIfUndefined } from "lib0/map";
import * as Y from "yjs";
import { Changes, IdSet } from "./id-set.ts";
import { getHoldingItem, listOpenTransactions } from "./internals.ts";

type Struct = Y.Item | Y.GC;
/** The set of IDs of Yjs, which also uses it for insertions. */
type DeleteSet = Y.Transaction["deleteSet"];

/** An encoded Yjs v1 update, and what it contains. */
export interface Update {
  data: Uint8Array;
  changes: Changes;
}

/** Decodes a copy of `source`, and returns undefined if it is malformed. */
export function parseUpdate(source: Uint8Array): Update | undefined {
  // The Yjs decoder can read past the end of a view, and keeps views of binary content.
  const data = new Uint8Array(source);
  const changes = new Changes();
  try {
    const { structs, ds } = Y.decodeUpdate(data);
    for (const struct of structs) {
      if (struct instanceof Y.Item || struct instanceof Y.GC) addStruct(changes, struct);
    }
    changes.deletions.addAll(convertFromDeleteSet(ds));
    return { data, changes };
  } catch {
    return undefined;
  }
}

/** Returns the IDs outside `update` that a Y.Doc needs in order to apply all of it. */
export function getDependencies({ data, changes }: Update): IdSet {
  const ids = new IdSet();
  ids.addAll(changes.deletions);
  for (const [client, start] of changes.insertions) ids.addRange(client, 0, start);
  for (const struct of Y.decodeUpdate(data).structs) {
    if (!(struct instanceof Y.Item)) continue;
    for (const id of [struct.origin, struct.rightOrigin, struct.parent]) {
      if (id instanceof Y.ID) ids.addRange(id.client, id.clock, id.clock + 1);
    }
  }
  return ids.subtract(changes.insertions);
}

/** Returns everything that `doc` has integrated. */
export function getDocumentChanges(doc: Y.Doc): Changes {
  const changes = new Changes();
  for (const structs of doc.store.clients.values()) {
    for (const struct of structs) addStruct(changes, struct);
  }
  return changes;
}

/** Returns a hash of the state vector that `doc` has once it has integrated `insertions`. */
export function computeStateDigest(doc: Y.Doc, insertions = new IdSet()): string {
  const clocks = new Map<number, number>();
  for (const client of doc.store.clients.keys()) clocks.set(client, Y.getState(doc.store, client));
  for (const [client, start, end] of insertions) {
    const clock = clocks.get(client) ?? 0;
    if (start <= clock && clock < end) clocks.set(client, end);
  }
  return toBase64(digest(Y.encodeStateVector(clocks)).slice(0, 12));
}

/** Returns what `transaction` has integrated, including updates that had waited for it. */
export function getTransactionChanges(transaction: Y.Transaction): Changes {
  const changes = new Changes();
  for (const [client, end] of transaction.afterState) {
    changes.insertions.addRange(client, transaction.beforeState.get(client) ?? 0, end);
  }
  changes.deletions.addAll(convertFromDeleteSet(transaction.deleteSet));
  return changes;
}

/** Returns the running transactions of `doc` that have changed it. */
export function listChangingTransactions(doc: Y.Doc): Y.Transaction[] {
  return listOpenTransactions(doc).filter(
    ({ changed, deleteSet }) => changed.size > 0 || deleteSet.clients.size > 0,
  );
}

/**
 * Returns `changes` of `doc` without the deletions that every Y.Doc makes by itself: those of an
 * overwritten map value, and of the content of a deleted type. No update need contain them.
 */
export function omitImpliedDeletions(doc: Y.Doc, changes: Changes): Changes {
  const deletions = new IdSet();
  for (const [struct, start, end] of iterateStructs(doc, changes.deletions)) {
    const isImplied =
      !(struct instanceof Y.Item) ||
      (struct.parentSub !== null && struct.right !== null) ||
      getHoldingItem(struct.parent as Y.AbstractType<unknown>)?.deleted;
    if (!isImplied) deletions.addRange(struct.id.client, start, end);
  }
  return new Changes(changes.insertions, deletions);
}

/** Yields each struct of `doc` that overlaps a range of `ids`, with the clocks of the overlap. */
export function* iterateStructs(
  doc: Y.Doc,
  ids: IdSet,
): Generator<[struct: Struct, start: number, end: number]> {
  for (const [client, start, end] of ids) {
    const structs = doc.store.clients.get(client)!;
    for (let clock = start, index = Y.findIndexSS(structs, start); clock < end; index++) {
      const struct = structs[index]!;
      const structEnd = struct.id.clock + struct.length;
      yield [struct, clock, Math.min(structEnd, end)];
      clock = structEnd;
    }
  }
}

/** Reports whether `doc` has integrated all of `ids`. It has not if it lacks a dependency. */
export function hasIntegrated(doc: Y.Doc, ids: IdSet): boolean {
  return [...ids].every(([client, , end]) => end <= Y.getState(doc.store, client));
}

/**
 * Encodes at least `changes`, whose insertions `doc` has integrated. Unlike Y.encodeStateAsUpdate,
 * it does not repeat the document's other deletions, so its cost depends only on `changes`.
 */
export function encodeChanges(doc: Y.Doc, { insertions, deletions }: Changes): Uint8Array {
  const encoder = new Y.UpdateEncoderV1();
  const writeNumbers = (...values: number[]) =>
    values.forEach((value) => writeVarUint(encoder.restEncoder, value));

  const insertedRanges = groupByClient(insertions);
  writeNumbers(insertedRanges.length);
  for (const [client, ranges] of insertedRanges) {
    // A client's structs are consecutive, so those between two ranges are repeated.
    const [start, end] = [ranges[0]![0], ranges.at(-1)![1]];
    const all = doc.store.clients.get(client)!;
    const structs = all.slice(Y.findIndexSS(all, start), Y.findIndexSS(all, end - 1) + 1);
    writeNumbers(structs.length, client, start);
    for (const struct of structs) {
      omitDeletedContent(doc, struct).write(encoder, Math.max(0, start - struct.id.clock));
    }
  }

  const deletedRanges = groupByClient(deletions);
  writeNumbers(deletedRanges.length);
  for (const [client, ranges] of deletedRanges) {
    writeNumbers(client, ranges.length);
    for (const [start, end] of ranges) writeNumbers(start, end - start);
  }
  return encoder.toUint8Array();
}

/** Encodes the union of `updates` from `doc`, which has integrated them and omits what is now deleted. */
export function reencodeUpdates(doc: Y.Doc, updates: Uint8Array[]): Uint8Array {
  const changes = new Changes();
  for (const data of updates) changes.addAll(parseUpdate(data)!.changes);
  return encodeChanges(doc, changes);
}

/** An undo manager keeps deleted content in the Y.Doc, but a redo inserts a copy of it. */
function omitDeletedContent(doc: Y.Doc, struct: Struct): Struct {
  if (!(struct instanceof Y.Item && struct.deleted && doc.gc && doc.gcFilter(struct)))
    return struct;
  const { id, origin, rightOrigin, parent, parentSub, length } = struct;
  const content = new Y.ContentDeleted(length);
  return new Y.Item(id, null, origin, null, rightOrigin, parent, parentSub, content);
}

/** An update lists its clients in descending order. */
function groupByClient(ids: IdSet): [client: number, ranges: [start: number, end: number][]][] {
  const groups = new Map<number, [number, number][]>();
  for (const [client, start, end] of ids) {
    setIfUndefined(groups, client, (): [number, number][] => []).push([start, end]);
  }
  return [...groups].sort(([first], [second]) => second - first);
}

function addStruct({ insertions, deletions }: Changes, struct: Struct): void {
  const { client, clock } = struct.id;
  insertions.addRange(client, clock, clock + struct.length);
  if (struct.deleted || (struct as Y.Item).content instanceof Y.ContentDeleted) {
    deletions.addRange(client, clock, clock + struct.length);
  }
}

export function convertFromDeleteSet(deleteSet: DeleteSet): IdSet {
  const ids = new IdSet();
  for (const [client, ranges] of deleteSet.clients) {
    for (const { clock, len } of ranges) ids.addRange(client, clock, clock + len);
  }
  return ids;
}

export function convertToDeleteSet(ids: IdSet): DeleteSet {
  const deleteSet = Y.createDeleteSet();
  for (const [client, ranges] of groupByClient(ids)) {
    const items = ranges.map(([start, end]) => ({ clock: start, len: end - start }));
    deleteSet.clients.set(client, items);
  }
  return deleteSet;
}
