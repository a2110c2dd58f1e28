import type { Broadcast } from "./broadcast.ts";
import type { RestoredEdits } from "./edit-store.ts";
import type { BivaneError } from "./errors.ts";
import type { Ack } from "./outbox.ts";
import type { Opened, Page, Presence } from "./protocol.ts";
import type { ResidencyOption } from "./requests.ts";
import type { SessionState } from "./state.ts";

/** The options of Client.open. */
export interface SessionOptions extends ResidencyOption {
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

/** The events of a Session. */
export interface SessionEvents {
  /** The next committed edits, in order and without a gap, the session's own included. */
  page: Page;
  /** Once for each of the session's edits, in order. */
  ack: Ack;
  state: SessionState;
  /** Changes to the presence of other sessions. A disconnect removes all of them. */
  presence: Presence[];
  /** Another client of the document has called `broadcast`. */
  broadcast: Broadcast;
  /** The session was opened, or opened again on a new connection. */
  open: Opened;
  /** Edits from the store are being sent. They also arrive in pages once they are committed. */
  restore: RestoredEdits;
  /** A failure that the session retries or continues after. */
  warning: BivaneError;
  /** A terminal failure has ended the session. */
  error: BivaneError;
}
