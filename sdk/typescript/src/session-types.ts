import type { Connector } from "./connector.ts";
import type { QueueMetadata, YjsSettings } from "./edit-store.ts";
import type { BivaneError } from "./errors.ts";
import type { Ack, PendingEdit } from "./outbox.ts";
import type { RestoredEdits } from "./persistence.ts";
import type { Opened, Page, Presence } from "./protocol.ts";
import type { SessionState } from "./state.ts";
import type { StoredEdits } from "./stored-edits.ts";

/** The options of Client.open. */
export interface SessionOptions {
  /** Subscribe only. A read-only session neither creates the document nor moves it. */
  readOnly?: boolean;
  /** The last seq that the application already has. Default: 0. */
  after?: number;
  /** The `historyId` that `after` belongs to. Another history ends the session with "history_lost". */
  historyId?: number;
  /** Start at the document's last seq, and ignore `after`. */
  skipHistory?: boolean;
  /** Default: random. Two live sessions of one document must not share it. */
  clientId?: string;
  /** The client_seq of the first edit, when `clientId` was used before. Default: 1. */
  nextClientSeq?: number;
}

/** What a Session uses of its Client. */
export interface SessionContext {
  connector: Connector;
  /** Returns a token of `subject`. */
  fetchToken(documentId: string): Promise<string>;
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
  /** Returns a smaller equivalent of `edits`, whose write has failed. Its last clientSeq is the same. */
  mergeEdits?(edits: PendingEdit[]): PendingEdit[];
  /** The store has given its edits to adoptEdits, or has failed. It may be called repeatedly. */
  handleStoreRead?(): void;
  /** The session has dropped its pending edits. After "history_lost", pages start from seq 0. */
  handleRestart(reason: BivaneError): void;
}

/** The events of a Session. */
export interface SessionEvents {
  /** The next committed edits, in order and without a gap, the session's own included. */
  page: Page;
  /** Once for each of the session's edits, in order. */
  ack: Ack;
  state: SessionState;
  /** Changes to the presence of other sessions. A disconnect removes all of them. */
  presence: Presence[];
  /** The session was opened, or opened again on a new connection. */
  open: Opened;
  /** Edits from the store are being sent. They also arrive in pages once they are committed. */
  restore: RestoredEdits;
  /** A failure that the session retries or continues after. */
  warning: BivaneError;
  /** A terminal failure has ended the session. */
  error: BivaneError;
}
