/** Restores an earlier version of a document as a new edit. See journal/decisions/restore-version.md. */
import { uuidv4 } from "lib0/random";
import * as Y from "yjs";
import { raceAbort } from "../async.ts";
import type { Client } from "../client.ts";
import { BivaneError, hasErrorCode } from "../errors.ts";
import type { Page } from "../protocol.ts";
import type { Session } from "../session.ts";
import { getPageEnd } from "../subscription.ts";
import { MAX_EDIT_BYTES } from "../validation.ts";
import { decodeYDoc } from "../ydoc.ts";
import { computeRevert } from "./revert.ts";
import { parseUpdate } from "./updates.ts";

/** The client ID of each restore starts with this, by which another one recognizes its edit. */
const CLIENT_ID_PREFIX = "restore-";
/** A revert above this size is sent at most MAX_LARGE_ATTEMPT_COUNT times as a conditional edit. */
const MAX_SMALL_REVERT_BYTES = 64 << 10;
const MAX_LARGE_ATTEMPT_COUNT = 3;
/** Other edits may refuse the conditional one for this long. */
const CONTENTION_TIMEOUT_MS = 30_000;
const CLOCK_SAMPLE_COUNT = 3;
const EMPTY_UPDATE = new Uint8Array([0, 0]);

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
    earlier.destroy();
    base.destroy();
    const clientId = CLIENT_ID_PREFIX + uuidv4();
    const session = client.openSession(
      documentId,
      { clientId, after: baseSeq, historyId },
      { yjs: { keepDeleted: false }, storedEdits: undefined },
    );
    const appended = this.appendRevert(session, revert);
    return (signal ? raceAbort(appended, signal) : appended).finally(() => session.close());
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

  /** Appends `revert` on the condition that `session`, which starts at the base, has seen all edits and no restore. */
  private async appendRevert(session: Session, revert?: Uint8Array): Promise<number> {
    const { client, documentId, signal } = this;
    let hasConflict = false;
    session.on("page", ({ snapshot, edits }) => {
      // A snapshot hides the authors of its edits.
      hasConflict ||=
        !!snapshot || edits.some(({ clientId }) => clientId.startsWith(CLIENT_ID_PREFIX));
    });
    await session.waitSynced();
    const deadline = performance.now() + CONTENTION_TIMEOUT_MS;
    for (let attemptCount = 0; signal ?? performance.now() < deadline; attemptCount++) {
      if (hasConflict) {
        const message = `"${documentId}" was restored or compacted during the call, which has had no effect`;
        throw new BivaneError("restore_conflict", message);
      }
      if (!revert) return session.lastSeq;
      const maxBytes =
        attemptCount < MAX_LARGE_ATTEMPT_COUNT ? MAX_EDIT_BYTES : MAX_SMALL_REVERT_BYTES;
      // An upload has no condition, so an empty edit announces it to other restores.
      const data = revert.length <= maxBytes ? revert : EMPTY_UPDATE;
      const result = await appendAtLastSeq(session, data);
      if (!result) continue;
      if (data === revert) return result;
      const options = { historyId: session.historyId, keepDeleted: false, signal };
      return (await client.uploadYjsUpdate(documentId, revert, options)) ?? result;
    }
    const message = `other edits of "${documentId}" have preceded each attempt for ${CONTENTION_TIMEOUT_MS} ms`;
    throw new BivaneError("timeout", message, { retryable: true });
  }
}

/** Returns the seq of the new edit, or undefined once `session` has received the edits that preceded it. */
async function appendAtLastSeq(session: Session, data: Uint8Array): Promise<number | undefined> {
  const { lastSeq } = session;
  try {
    await session.appendIf(lastSeq, data);
    return lastSeq + 1;
  } catch (error) {
    if (!hasErrorCode(error, "expected_seq_mismatch") || session.state.error) throw error;
    await session.waitForSeq(error.seq);
    return undefined;
  }
}

/** A provider skips an edit that is not a Yjs update, and so does its base. */
function applyIfValid(doc: Y.Doc, data: Uint8Array): void {
  const update = parseUpdate(data);
  if (update) Y.applyUpdate(doc, update.data);
}
