/** Works on encoded Yjs updates without their Y.Doc. It takes the package as an argument, because this entry point does not require it. */
import { writeVarUint } from "lib0/encoding";
import type * as Yjs from "yjs";
import { IdSet } from "./yjs/id-set.ts";

type DecodedUpdate = ReturnType<typeof Yjs.decodeUpdate>;
type Struct = DecodedUpdate["structs"][number];

/** Returns `updates` without the content that any of them deletes. They must be applied together. */
export function omitDeletedContent(Y: typeof Yjs, updates: Uint8Array[]): Uint8Array[] {
  const decoded = updates.map((data) => Y.decodeUpdate(new Uint8Array(data)));
  const deletions = new IdSet();
  for (const update of decoded) deletions.addAll(getDeletions(update));
  return decoded.map(({ structs, ds }) =>
    encodeUpdate(Y, {
      structs: structs.flatMap((struct) => clearStruct(Y, struct, deletions)),
      ds,
    }),
  );
}

/** Counts the first `updates` that delete nothing but what `client` has inserted in them. */
export function countSelfContained(Y: typeof Yjs, updates: Uint8Array[], client?: number): number {
  const insertions = new IdSet();
  const index = updates.findIndex((data) => {
    const update = Y.decodeUpdate(new Uint8Array(data));
    for (const struct of update.structs) {
      if (struct instanceof Y.Item && struct.id.client === client)
        insertions.addAll(getIds(struct));
    }
    return !getDeletions(update).subtract(insertions).isEmpty;
  });
  return index < 0 ? updates.length : index;
}

function getIds({ id: { client, clock }, length }: Struct): IdSet {
  const ids = new IdSet();
  ids.addRange(client, clock, clock + length);
  return ids;
}

function getDeletions({ ds }: DecodedUpdate): IdSet {
  const ids = new IdSet();
  for (const [client, ranges] of ds.clients) {
    for (const { clock, len } of ranges) ids.addRange(client, clock, clock + len);
  }
  return ids;
}

/** Divides `struct` at the ends of `deletions`, and empties the deleted parts. A type stays, as the parent of other structs. */
function clearStruct(Y: typeof Yjs, struct: Struct, deletions: IdSet): Struct[] {
  if (!(struct instanceof Y.Item) || struct.content instanceof Y.ContentType) return [struct];
  const { id, rightOrigin, parent, parentSub } = struct;
  const end = id.clock + struct.length;
  const boundaries = [...getIds(struct).intersect(deletions)].flatMap(([, ...range]) => range);
  const starts = [...new Set([id.clock, ...boundaries])].filter((clock) => clock < end);
  let rest = struct.content;
  return starts.map((start, index) => {
    const length = (starts[index + 1] ?? end) - start;
    let content = rest;
    if (start + length < end) rest = content.splice(length);
    if (deletions.hasRange(id.client, start, start + length))
      content = new Y.ContentDeleted(length);
    const origin = index === 0 ? struct.origin : Y.createID(id.client, start - 1);
    return new Y.Item(
      Y.createID(id.client, start),
      null,
      origin,
      null,
      rightOrigin,
      parent,
      parentSub,
      content,
    );
  });
}

function encodeUpdate(Y: typeof Yjs, { structs, ds }: DecodedUpdate): Uint8Array {
  const encoder = new Y.UpdateEncoderV1();
  const writeNumbers = (...values: number[]) =>
    values.forEach((value) => writeVarUint(encoder.restEncoder, value));
  const runs: Struct[][] = [];
  for (const struct of structs) {
    if (runs.at(-1)?.[0]!.id.client === struct.id.client) runs.at(-1)!.push(struct);
    else runs.push([struct]);
  }
  writeNumbers(runs.length);
  for (const run of runs) {
    writeNumbers(run.length, run[0]!.id.client, run[0]!.id.clock);
    for (const struct of run) struct.write(encoder, 0);
  }
  writeNumbers(ds.clients.size);
  for (const [client, ranges] of ds.clients) {
    writeNumbers(client, ranges.length);
    for (const { clock, len } of ranges) writeNumbers(clock, len);
  }
  return encoder.toUint8Array();
}
