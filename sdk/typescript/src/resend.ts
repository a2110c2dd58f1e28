/** Sends the edits of a claimed queue through sessions of their own. */
import { toBase64UrlEncoded } from "lib0/buffer";
import { digest } from "lib0/hash/sha256";
import { raceAbort } from "./async.ts";
import type { QueueMetadata } from "./edit-store.ts";
import { createStoreError, hasErrorCode } from "./errors.ts";
import type { PendingEdit } from "./outbox.ts";
import type { ResendJob, ResendSession } from "./resend-job.ts";
import { checkPossibleUpdates, resendUpdates } from "./resend-updates.ts";
import type { SessionOptions } from "./session-types.ts";

/** The form of a generated client ID. */
const GENERATED_ID_PATTERN = /^[\w-]{16}$/;

/** Resolves when every edit of `job` is stored in the document. */
export async function resendQueue(job: ResendJob): Promise<void> {
  if (job.isBackground && !job.metadata) await checkPossibleUpdates(job);
  const yjs = job.metadata?.yjs;
  return yjs ? resendUpdates(job, yjs) : resendEdits(job);
}

/** Sends opaque edits under their original IDs, so that the owner applies each only once. */
async function resendEdits(job: ResendJob): Promise<void> {
  await recordKnownSeq(job);
  let { clientId, edits } = job;
  const { metadata = {} } = job;
  let ownsClientSeqs = metadata.ownsClientSeqs ?? GENERATED_ID_PATTERN.test(clientId);
  const handleAck = () => {
    if (ownsClientSeqs) return;
    ownsClientSeqs = true;
    void storeMetadata(job, { ownsClientSeqs, knownSeq: metadata.knownSeq ?? 1 });
  };
  while (edits.length > 0) {
    // A queue of an earlier release may have a gap, and each edit must keep its client_seq.
    const nextClientSeq = edits[0]!.clientSeq;
    const run = edits.filter((edit, index) => edit.clientSeq === nextClientSeq + index);
    const { savedCount, error } = await sendRun(job, run, { clientId, nextClientSeq }, handleAck);
    edits = edits.slice(savedCount);
    if (hasErrorCode(error, "already_applied") && ownsClientSeqs) {
      // The earlier session ended after these acks and before their deletion from the store.
      edits = edits.slice(1).filter((edit) => edit.clientSeq >= error.nextClientSeq);
    } else if (hasErrorCode(error, "client_seq_gap", "client_seq_reused")) {
      // These edits can never be applied under this ID, as when a restore has lost earlier ones.
      // Every attempt derives the same new ID, so an interrupted attempt duplicates nothing.
      const seed = new TextEncoder().encode(`${edits[0]!.clientSeq}/${clientId}`);
      clientId = toBase64UrlEncoded(digest(seed).slice(0, 12));
      edits = edits.map(({ data }, index) => ({ clientSeq: index + 1, data }));
    } else if (error) {
      throw error;
    }
  }
}

/** Gives a queue whose session was never opened the document's seq, since nothing of it can have expired. */
async function recordKnownSeq(job: ResendJob): Promise<void> {
  const { ownsClientSeqs, knownSeq } = job.metadata ?? {};
  // Only libraries that store ownsClientSeqs follow the rule of QueueMetadata.knownSeq.
  if (ownsClientSeqs === undefined || knownSeq !== undefined || !job.queue.setMetadata) return;
  const { error, lastSeq } = await sendRun(job, [], {});
  if (error) throw error;
  await storeMetadata(job, { knownSeq: lastSeq });
}

/** Adds `changes` to the metadata of `job`. If the store fails, the edits count as older or unproven. */
async function storeMetadata(job: ResendJob, changes: QueueMetadata): Promise<void> {
  const metadata = { ...job.metadata, ...changes, subject: job.metadata?.subject ?? "" };
  try {
    await job.queue.setMetadata?.(metadata);
    job.metadata = metadata;
  } catch (cause) {
    job.reportWarning(createStoreError(cause));
  }
}

/** Returns how many edits of `run` got an ack, the error that ended their session, and its seq. */
async function sendRun(
  {
    context,
    documentId,
    metadata: { subject, yjs, residency, knownSeq, isClientIdGenerated, historyId } = {},
    signal,
    reportWarning,
  }: ResendJob,
  run: PendingEdit[],
  options: SessionOptions,
  handleAck = () => {},
): Promise<{ savedCount: number; error?: Error; lastSeq: number }> {
  const sessionOptions = { ...options, residency, skipHistory: true };
  // The write of historyId follows the first token, and so has the true subject.
  const mayBePresumed = isClientIdGenerated && historyId === undefined;
  // Any user may have sent edits without an author or with a presumed one, and an alias would apply them again.
  const overrides = { yjs, knownSeq, refusesAlias: !subject || mayBePresumed };
  const session = context.openSession(documentId, sessionOptions, overrides);
  session.on("ack", handleAck);
  session.on("warning", reportWarning);
  try {
    const submittedCount = submitEdits(session, run);
    await raceAbort(Promise.allSettled([session.waitSynced(), session.waitSaved()]), signal);
    const { pendingCount, error } = session.state;
    return { savedCount: submittedCount - pendingCount, error, lastSeq: session.lastSeq };
  } finally {
    session.close();
  }
}

/** Returns how many of `edits` the session takes. A queue may exceed its limit, with edits that have an ack. */
function submitEdits(session: ResendSession, edits: PendingEdit[]): number {
  for (const [index, { data }] of edits.entries()) {
    try {
      session.submit(data);
    } catch (error) {
      if (hasErrorCode(error, "too_many_pending_edits")) return index;
      throw error;
    }
  }
  return edits.length;
}
