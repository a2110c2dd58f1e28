/** The records of an IndexedDbEditStore, in its database and in localStorage. */
import type { QueueMetadata } from "./edit-store.ts";
import type { PendingEdit } from "./outbox.ts";

/**
 * Releases up to 0.2.0 stored createdAt as a number, and 0.3.0 and 0.4.0 in one array. Each further array is outside the
 * earlier key ranges, so a tab that still runs such a release cannot claim the queue, whose metadata it would ignore.
 */
export type QueueKey = [documentId: string, createdAt: CreationTime, clientId: string];
type CreationTime = number | [CreationTime];
export type BatchKey = [QueueKey, lastClientSeq: number];
/** The last edit of a batch carries the metadata, and that of a queue's last batch is current. */
export type Batch = (PendingEdit & { metadata?: QueueMetadata })[];

export function encodeCreationTime(time: number): CreationTime {
  return [[time]];
}

export function getCreationTime([, createdAt]: QueueKey): number {
  while (Array.isArray(createdAt)) [createdAt] = createdAt;
  return createdAt;
}

/** Returns the number of arrays around the createdAt of a key. */
export function getKeyDepth([, createdAt]: QueueKey): number {
  let depth = 0;
  for (; Array.isArray(createdAt); depth++) [createdAt] = createdAt;
  return depth;
}

export function attachMetadata(edits: Batch, metadata: QueueMetadata): Batch {
  return edits.with(-1, { ...edits.at(-1)!, metadata });
}

/** Returns the edits of one queue's `batches`, once each and in order. A copy may overlap a write. */
export function mergeBatches(batches: Batch[]): Batch {
  const edits = new Map(batches.flat().map((edit) => [edit.clientSeq, edit]));
  return [...edits.values()].sort((first, second) => first.clientSeq - second.clientSeq);
}
