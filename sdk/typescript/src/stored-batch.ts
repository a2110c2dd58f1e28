/** The records of an IndexedDbEditStore, in its database and in localStorage. */
import type { QueueMetadata } from "./edit-store.ts";
import type { PendingEdit } from "./outbox.ts";

/**
 * Earlier releases stored createdAt as a number. In an array, it is outside their key ranges, so a tab
 * that still runs one cannot claim the queue, whose metadata it would ignore.
 */
export type QueueKey = [documentId: string, createdAt: number | [number], clientId: string];
export type BatchKey = [QueueKey, lastClientSeq: number];
/** The last edit of a batch carries the metadata, and that of a queue's last batch is current. */
export type Batch = (PendingEdit & { metadata?: QueueMetadata })[];

export function getCreationTime([, createdAt]: QueueKey): number {
  return Array.isArray(createdAt) ? createdAt[0] : createdAt;
}

export function attachMetadata(edits: Batch, metadata: QueueMetadata): Batch {
  return edits.with(-1, { ...edits.at(-1)!, metadata });
}

/** Returns the edits of one queue's `batches`, once each and in order. A copy may overlap a write. */
export function mergeBatches(batches: Batch[]): Batch {
  const edits = new Map(batches.flat().map((edit) => [edit.clientSeq, edit]));
  return [...edits.values()].sort((first, second) => first.clientSeq - second.clientSeq);
}
