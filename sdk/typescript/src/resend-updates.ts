/** Sends the stored updates of a YjsProvider without a Y.Doc. It loads the yjs package only after a refusal. */
import { createEncoder, toUint8Array, writeUint8Array } from "lib0/encoding";
import type * as Yjs from "yjs";
import { raceAbort } from "./async.ts";
import type { YjsSettings } from "./edit-store.ts";
import { hasErrorCode } from "./errors.ts";
import type { PendingEdit } from "./outbox.ts";
import type { ResendJob } from "./resend-job.ts";
import { countSelfContained, omitDeletedContent } from "./update-rewriter.ts";
import { MAX_UPLOAD_BYTES } from "./validation.ts";
import { importYjs } from "./ydoc.ts";

/** The codes for updates that no Y.Doc of the document can apply whole. */
const MERGE_REFUSALS = ["missing_yjs_dependency", "yjs_id_conflict"];
/** The codes for a value that a node does not take. */
const VALUE_REFUSALS = ["document_too_large", "invalid_yjs_update"];
/** The codes with which a node refuses an upload for its content, so that it may accept a prefix. */
const CONTENT_REFUSALS = [...MERGE_REFUSALS, ...VALUE_REFUSALS];

/**
 * Uploads the updates of `job`, which are idempotent and may have any size. The node stores an upload
 * as one edit, and only if the document has all that it depends on. After a refusal, this function
 * stores the updates before the refused one, and throws.
 */
export async function resendUpdates(job: ResendJob, yjs: YjsSettings): Promise<void> {
  await verifyAccess(job, yjs);
  // The author has seen these updates, so its own must not overtake them. Its deletions may make them fit.
  const earlierEdits = job.failedQueues
    .filter(({ error }) => !hasErrorCode(error, ...MERGE_REFUSALS))
    .filter(
      ({ claimed }) =>
        job.metadata?.adoptedClientIds?.includes(claimed.clientId) ?? claimed.metadata?.yjs,
    )
    .flatMap(({ claimed }) => claimed.edits);
  const unsent = [...job.edits];
  try {
    await uploadEdits(job, yjs, earlierEdits, unsent);
  } catch (error) {
    if (earlierEdits.length === 0 || !hasErrorCode(error, ...VALUE_REFUSALS)) throw error;
    // Only a deletion could leave a parent empty that the earlier updates fill. The node checks the other dependencies.
    const count = await runWithYjs(error, (Y) =>
      countSelfContained(Y, listData(unsent), job.metadata?.yjsClientId),
    );
    const dependent = unsent.splice(count);
    await uploadEdits(job, yjs, [], unsent).catch((cause: unknown) => {
      // This queue must stay an earlier one for the next, so it keeps the code that it had.
      throw hasErrorCode(cause, ...MERGE_REFUSALS) ? error : cause;
    });
    if (dependent.length > 0) throw error;
  }
}

/** Uploads `edits` together with `earlierEdits`, and removes those that are stored from `edits` and from the store. */
async function uploadEdits(
  job: ResendJob,
  yjs: YjsSettings,
  earlierEdits: PendingEdit[],
  edits: PendingEdit[],
): Promise<void> {
  for (let batchLength = edits.length; edits.length > 0;) {
    const batch = edits.slice(0, batchLength);
    try {
      await uploadBatch(job, yjs, listData([...earlierEdits, ...batch]));
    } catch (error) {
      if (batch.length === 1 || !hasErrorCode(error, ...CONTENT_REFUSALS)) throw error;
      batchLength = getPrefixLength(batch);
      continue;
    }
    await job.queue.deleteEdits(batch.at(-1)!.clientSeq);
    edits.splice(0, batch.length);
  }
}

/** A node omits deleted content by itself, but only from an upload that it can read. */
async function uploadBatch(job: ResendJob, yjs: YjsSettings, updates: Uint8Array[]): Promise<void> {
  const upload = (data: Uint8Array) =>
    job.context.uploadYjsUpdate(job.documentId, data, { ...yjs, signal: job.signal });
  const whole = concatenateUpdates(updates);
  await upload(whole).catch(async (error: unknown) => {
    const isUnreadable =
      hasErrorCode(error, "invalid_yjs_update") || whole.length > MAX_UPLOAD_BYTES;
    if (!isUnreadable || yjs.keepDeleted) throw error;
    const reduced = concatenateUpdates(
      await runWithYjs(error, (Y) => omitDeletedContent(Y, updates)),
    );
    if (reduced.length >= whole.length) throw error;
    await upload(reduced);
  });
}

/** Throws `refusal` if the application lacks the package, or if Yjs cannot decode an update either. */
function runWithYjs<T>(refusal: unknown, task: (Y: typeof Yjs) => T): Promise<T> {
  return importYjs()
    .then(task)
    .catch(() => {
      throw refusal;
    });
}

function listData(edits: PendingEdit[]): Uint8Array[] {
  return edits.map(({ data }) => data);
}

/**
 * Throws if the edits of `job`, which has no metadata to say what they are, are Yjs updates that the
 * document cannot take whole. Any other refusal is left to the session that sends them.
 */
export async function checkPossibleUpdates(job: ResendJob): Promise<void> {
  const { context, documentId, edits, signal } = job;
  const options = { keepDeleted: false, signal, isDryRun: true } as const;
  try {
    await context.uploadYjsUpdate(documentId, concatenateUpdates(listData(edits)), options);
  } catch (error) {
    if (signal.aborted || hasErrorCode(error, ...MERGE_REFUSALS)) throw error;
  }
}

/**
 * Divides a refused `batch` of at least two edits at the middle of the bytes that follow its first. The prefix
 * then ends before a large paste, and includes the deletion that may make an earlier one fit.
 */
function getPrefixLength(batch: PendingEdit[]): number {
  const sizes = batch.slice(1).map(({ data }) => data.length);
  let remainingBytes = sizes.reduce((sum, size) => sum + size) / 2;
  return 1 + sizes.findIndex((size) => (remainingBytes -= size) <= 0);
}

/** An Open shows whether the document is accessible, without the cost of an upload. */
async function verifyAccess(job: ResendJob, yjs: YjsSettings): Promise<void> {
  const session = job.context.openSession(job.documentId, { skipHistory: true }, { yjs });
  session.on("warning", job.reportWarning);
  await raceAbort(session.waitSynced(), job.signal).finally(() => session.close());
}

function concatenateUpdates(updates: Uint8Array[]): Uint8Array {
  const encoder = createEncoder();
  for (const data of updates) writeUint8Array(encoder, data);
  return toUint8Array(encoder);
}
