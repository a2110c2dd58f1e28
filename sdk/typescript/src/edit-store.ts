import type { PendingEdit } from "./outbox.ts";

/** Keeps pending edits beyond the lifetime of their session, such as across a page reload. */
export interface EditStore {
  /** Creates the queue of a new session, locked until its release. */
  createQueue(documentId: string, clientId: string): EditQueue;
  /**
   * Locks and returns the queues of `documentId` that have edits and whose session has released them,
   * oldest first. Several claims may share a queue. If they cannot, a second session overtakes its edits.
   */
  claimQueues(documentId: string): Promise<ClaimedQueue[]>;
  /**
   * Lists the unlocked queues that have edits. A connected client calls it every few seconds, and
   * sends those edits although no session of their document is open.
   */
  listQueues?(): Promise<QueueName[]>;
  /** Reports whether `documentId` is known to have edits although claimQueues fails. Its sessions are then not saved. */
  hasKnownEdits?(documentId: string): boolean;
}

/** The arguments with which a queue was created. */
export interface QueueName {
  documentId: string;
  clientId: string;
}

/** The stored edits of one session. Operations take effect in the order of their calls. */
export interface EditQueue {
  /**
   * Stores at least one edit, and replaces the queue's metadata. It stores all or nothing. The next call
   * waits for the result, and after a failure starts with the same edits, unless they have acks.
   */
  addEdits(edits: PendingEdit[], metadata: QueueMetadata): Promise<void>;
  /** Receives the edits that are not stored yet, so that it can save them if the page unloads. It may follow `release`. */
  guardEdits?(edits: readonly PendingEdit[], metadata: QueueMetadata): void;
  /** Replaces the metadata of a queue that has edits. */
  setMetadata?(metadata: QueueMetadata): Promise<void>;
  /** Deletes the edits up to and including `clientSeq`. Keeping some of them is harmless. */
  deleteEdits(clientSeq: number): Promise<void>;
  /** Unlocks the queue. Its edits stay stored. */
  release(): void;
}

/** Says who may send a queue's edits, how, and to which cluster. It can be stored as JSON. */
export interface QueueMetadata {
  /** The author, or "" if any user may send the edits. Only an earlier release omitted it. */
  subject?: string;
  /** Present if the edits are the updates of a YjsProvider. */
  yjs?: YjsSettings;
  /** The session's option, or the label of the stored edits that it has taken. */
  residency?: string;
  /**
   * The client IDs of the queues that the YjsProvider has taken into its Y.Doc, and that this one must not
   * overtake. Without it, that may be any older queue.
   */
  adoptedClientIds?: string[];
  /** The store has refused these edits, which are only in the client's memory. */
  isUnwritten?: boolean;
  /** Identifies the insertions that the YjsProvider's Y.Doc had at its last edit. */
  stateDigest?: string;
  /** That Y.Doc's `clientID`. The queue's other content is a copy, as of a cache. */
  yjsClientId?: number;
  /** The first URL that the client was configured with. */
  url?: string;
  /** The next few of those URLs. */
  otherUrls?: string[];
  /**
   * False while the application has chosen the client ID and no edit has an ack. An earlier session may
   * then have applied other edits with the same client_seqs.
   */
  ownsClientSeqs?: boolean;
  /** Release 0.3.0 generated the client ID before it knew the subject, and may have presumed that. */
  isClientIdGenerated?: boolean;
  /** The history that the session saw, if it was ever opened. */
  historyId?: number;
  /**
   * The seq at which it was first opened. It shows whether the document may have forgotten these edits.
   * While it is being written, they are sent with a known_seq of 0, which no document forgets.
   */
  knownSeq?: number;
}

/** How nodes treat a Yjs document. */
export interface YjsSettings {
  /** Compaction keeps deleted content, as a Y.Doc with `gc: false` does. */
  keepDeleted: boolean;
  /** See ResidencyOption. */
  residency?: string;
  /** The root document of a subdocument, whose label a new one gets if it has no `residency`. */
  rootId?: string;
}

/** The unsaved edits of one closed session, as Client.exportStoredEdits returns them. */
export interface ExportedEdits extends QueueName {
  /** At least one, in order. */
  edits: PendingEdit[];
  /** The edits are the updates of a YjsProvider. */
  isYjs: boolean;
}

/** A queue whose session ended before its edits had acks. */
export interface ClaimedQueue {
  queue: EditQueue;
  clientId: string;
  /** At least one, in order. */
  edits: PendingEdit[];
  /** Without it, the edits belong to no user, and any client sends them. */
  metadata?: QueueMetadata;
}

/** Edits that an earlier session of the document stored and never got an ack for. */
export interface RestoredEdits {
  clientId: string;
  edits: PendingEdit[];
}
