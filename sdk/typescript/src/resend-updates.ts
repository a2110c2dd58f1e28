/** Sends the stored updates of a YjsProvider without a Y.Doc, and without the yjs package. */
import { createEncoder, toUint8Array, writeUint8Array } from "lib0/encoding";
import { raceAbort } from "./async.ts";
import type { YjsSettings } from "./edit-store.ts";
import { hasErrorCode } from "./errors.ts";
import type { PendingEdit } from "./outbox.ts";
import type { ResendJob } from "./resend-job.ts";

/** The codes for updates that no Y.Doc of the document can apply whole. */
const MERGE_REFUSALS = ["missing_yjs_dependency", "yjs_id_conflict"];
/** The codes with which a node refuses an upload for its content, so that it may accept a prefix. */
const CONTENT_REFUSALS = [...MERGE_REFUSALS, "document_too_large", "invalid_yjs_update"];

/**
 * Uploads the updates of `job`, which are idempotent and may have any size. The node stores an upload
 * as one edit, and only if the document has all that it depends on. After a refusal, this function
 * stores the updates before the refused one, and throws.
 */
export async function resendUpdates(job: ResendJob, yjs: YjsSettings): Promise<void> {
  const { context, documentId, queue, signal } = job;
  const options = { ...yjs, signal };
  await verifyAccess(job, yjs);
  let { edits } = job;
  // The author has seen these updates, so its own must not overtake them. Its deletions may make them fit.
  const earlierEdits = job.failedQueues
    .filter(({ error }) => !hasErrorCode(error, ...MERGE_REFUSALS))
    .filter(
      ({ claimed }) =>
        job.metadata?.adoptedClientIds?.includes(claimed.clientId) ?? claimed.metadata?.yjs,
    )
    .flatMap(({ claimed }) => claimed.edits);
  for (let batchLength = edits.length; edits.length > 0;) {
    const batch = edits.slice(0, batchLength);
    try {
      await context.uploadYjsUpdate(
        documentId,
        concatenateUpdates([...earlierEdits, ...batch]),
        options,
      );
    } catch (error) {
      if (batch.length === 1 || !hasErrorCode(error, ...CONTENT_REFUSALS)) throw error;
      batchLength = getPrefixLength(batch);
      continue;
    }
    await queue.deleteEdits(batch.at(-1)!.clientSeq);
    edits = edits.slice(batch.length);
  }
}

/**
 * Throws if the edits of `job`, which has no metadata to say what they are, are Yjs updates that the
 * document cannot take whole. Any other refusal is left to the session that sends them.
 */
export async function checkPossibleUpdates(job: ResendJob): Promise<void> {
  const { context, documentId, edits, signal } = job;
  const options = { keepDeleted: false, signal, isDryRun: true } as const;
  try {
    await context.uploadYjsUpdate(documentId, concatenateUpdates(edits), options);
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

function concatenateUpdates(edits: PendingEdit[]): Uint8Array {
  const encoder = createEncoder();
  for (const { data } of edits) writeUint8Array(encoder, data);
  return toUint8Array(encoder);
}
