/** Restores an earlier version of a document as a new edit. See journal/decisions/restore-version.md. */
import { encode, writeVarUint } from "lib0/encoding";
import * as Y from "yjs";
import type { Client } from "../client.ts";
import { BivaneError, hasErrorCode } from "../errors.ts";
import type { Page } from "../protocol.ts";
import { getPageEnd } from "../subscription.ts";
import { decodeYDoc } from "../ydoc.ts";
import { computeRevert } from "./revert.ts";
import { parseUpdate } from "./updates.ts";

/** Each restore adds one deleted element of this Yjs client, so its clock counts the restores, also in a snapshot. */
const COUNTER_CLIENT = 0x72657374;
const CLOCK_SAMPLE_COUNT = 3;

/** What a provider had when restoreVersion was called. */
export interface SeenState {
  /** The encoded Y.Doc, with its unsaved changes. */
  content: Uint8Array;
  /** `content` includes the edits up to this seq. */
  seq: number;
  /** 0 if the provider had seen no history. */
  historyId: number;
}

/**
 * One call of restoreVersion. It reverts the *base*: what the caller's Y.Doc had, and what the document had ordered, at the
 * time of the call. Later edits stay. Two restores would each insert the deleted content, so it fails if one of those is a restore.
 */
export class VersionRestore {
  private readonly startTimes = { monotonic: performance.now(), wall: Date.now() };

  constructor(
    private readonly client: Client,
    private readonly documentId: string,
    private readonly seen: SeenState,
    /** Aborts with the caller's signal. Requests have no timeout of their own while it is set. */
    private readonly signal?: AbortSignal,
  ) {}

  /** Returns the seq that the provider must reach to show the version. `waitUntilSent` waits for the changes of `seen`. */
  async run(
    versionSeq: number,
    waitUntilSent: () => Promise<{ isRefused: boolean }>,
  ): Promise<number> {
    const { client, documentId, seen, signal } = this;
    const options = { historyId: seen.historyId, signal };
    const version = await client.readAll(documentId, { ...options, atSeq: versionSeq });
    const { historyId } = version;
    const { isRefused } = await waitUntilSent();
    const after = Math.max(seen.seq, versionSeq);
    const unseen = await this.readUntilCall(after, historyId);
    const baseSeq = getPageEnd(unseen, after);
    const earlier = await decodeYDoc(version, { gc: false });
    const base = await decodeYDoc(version);
    Y.applyUpdate(base, seen.content);
    for (const { data } of [unseen.snapshot ?? [], unseen.edits].flat()) applyIfValid(base, data);
    let revert = computeRevert(earlier, base);
    if (revert && isRefused) revert = await this.includeRefusedChanges(revert, base, historyId);
    const restoreCount = Y.getState(base.store, COUNTER_CLIENT);
    earlier.destroy();
    base.destroy();
    if (!revert) return baseSeq;
    const update = Y.mergeUpdates([revert, encodeCounterIncrement(restoreCount)]);
    return (await this.uploadRevert(update, historyId)) ?? baseSeq;
  }

  /** Returns `revert` with the changes of `base` that the document lacks, on which it may depend. Their content is omitted. */
  private async includeRefusedChanges(
    revert: Uint8Array,
    base: Y.Doc,
    historyId: number,
  ): Promise<Uint8Array> {
    const { client, documentId, signal } = this;
    const stored = await decodeYDoc(await client.readAll(documentId, { historyId, signal }));
    Y.applyUpdate(base, revert);
    const update = Y.encodeStateAsUpdate(base, Y.encodeStateVector(stored));
    stored.destroy();
    return update;
  }

  /** Returns the edits after `after` that the document had ordered at the time of the call. */
  private async readUntilCall(after: number, historyId: number): Promise<Page> {
    const { client, documentId, signal } = this;
    const options = { after, historyId, signal };
    const page = await client.readAll(documentId, options);
    if (page.seq === after) return page;
    const callTimeMs = await this.estimateCallTimeMs();
    // A snapshot has no time, and is earlier than the call only if the next edit is.
    if (page.snapshot && (page.edits[0]?.timeMs ?? Infinity) > callTimeMs)
      return client.readAll(documentId, { ...options, atTime: new Date(callTimeMs) });
    return { ...page, edits: page.edits.filter(({ timeMs }) => timeMs <= callTimeMs) };
  }

  /** Returns the time of the call by the nodes' clock. It is early by the delay of one response, and never late. */
  private async estimateCallTimeMs(): Promise<number> {
    const { client, documentId, startTimes, signal } = this;
    let callTimeMs = -Infinity;
    for (let sampleCount = 0; sampleCount < CLOCK_SAMPLE_COUNT; sampleCount++) {
      // A node of release 0.4.0 does not send its time.
      const nodeTimeMs = (await client.fetchNodeTimeMs(documentId, { signal })) ?? Date.now();
      // The monotonic clock may stop while the device sleeps.
      const elapsedMs = Math.max(
        performance.now() - startTimes.monotonic,
        Date.now() - startTimes.wall,
      );
      callTimeMs = Math.max(callTimeMs, Math.floor(nodeTimeMs - elapsedMs));
    }
    return callTimeMs;
  }

  /** Stores `update`, unless another restore has incremented the counter since the base. */
  private async uploadRevert(update: Uint8Array, historyId: number): Promise<number | undefined> {
    const { client, documentId, signal } = this;
    const options = { historyId, keepDeleted: false, signal, restoreCounterClient: COUNTER_CLIENT };
    try {
      return await client.uploadYjsUpdate(documentId, update, options);
    } catch (cause) {
      if (!hasErrorCode(cause, "yjs_id_conflict")) throw cause;
      const message = `"${documentId}" was restored during the call, which has had no effect`;
      throw new BivaneError("restore_conflict", message, { cause });
    }
  }
}

/** Returns an update with one struct of the kind GC at `clock` of COUNTER_CLIENT, and its deletion. */
function encodeCounterIncrement(clock: number): Uint8Array {
  const structs = [1, 1, COUNTER_CLIENT, clock, 0, 1];
  const deletions = [1, COUNTER_CLIENT, 1, clock, 1];
  return encode((encoder) => {
    for (const value of [...structs, ...deletions]) writeVarUint(encoder, value);
  });
}

/** A provider skips an edit that is not a Yjs update, and so does its base. */
function applyIfValid(doc: Y.Doc, data: Uint8Array): void {
  const update = parseUpdate(data);
  if (update) Y.applyUpdate(doc, update.data);
}
