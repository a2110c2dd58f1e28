import type { Connector } from "./connector.ts";
import type { QueueMetadata, RestoredEdits, YjsSettings } from "./edit-store.ts";
import type { BivaneError } from "./errors.ts";
import type { PendingEdit } from "./outbox.ts";
import type { ResidencyResolver } from "./residency.ts";
import type { StoredEdits } from "./stored-edits.ts";

/** What a Session uses of its Client. */
export interface SessionContext {
  connector: Connector;
  /** Returns a token of `subject`. */
  fetchToken(documentId: string): Promise<string>;
  residencyResolver: ResidencyResolver;
  /** The client's user. */
  subject: string;
  /** Absent for a session that itself sends stored edits. */
  storedEdits?: StoredEdits;
  /** The first URLs that the client was configured with. See QueueMetadata.url. */
  urls: string[];
  /** Present if the edits are Yjs updates. */
  yjs?: YjsSettings;
  source?: EditSource;
  /** See QueueMetadata.knownSeq. */
  knownSeq?: number;
  /** See Append.refusesAlias. */
  refusesAlias?: boolean;
}

/**
 * Derives a session's edits from a state of its own, so it can derive them again. It decides what
 * is stored locally, and the session restarts after failures that would end another.
 */
export interface EditSource {
  /** Takes over `restored` if it can, and then returns a promise that resolves when it is saved. */
  adoptEdits(restored: RestoredEdits, metadata?: QueueMetadata): Promise<void> | undefined;
  /** The source's content now has `label`, because adoptEdits has taken edits with it. */
  handleResidency?(label: string): void;
  /** Returns a smaller equivalent of `edits`, whose write has failed. Its last clientSeq is the same. */
  mergeEdits?(edits: PendingEdit[]): PendingEdit[];
  /** The store has given its edits to adoptEdits, or has failed. It may be called repeatedly. */
  handleStoreRead?(): void;
  /** The session is about to send its pending edits on a new stream. */
  handleAttach?(): void;
  /** Returns Open.yjsStateVector. */
  encodeStateVector?(): Uint8Array;
  /** The session has dropped its pending edits. After "history_lost", pages start from seq 0. */
  handleRestart(reason: BivaneError): void;
}
