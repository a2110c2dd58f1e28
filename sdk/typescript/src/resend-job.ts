import type { ClaimedQueue, YjsSettings } from "./edit-store.ts";
import type { BivaneError } from "./errors.ts";
import type { SessionEvents, SessionOptions } from "./session-types.ts";
import type { StateEmitter } from "./state.ts";

/** What sending stored edits uses of a Session. */
export interface ResendSession extends StateEmitter<SessionEvents> {
  readonly lastSeq: number;
  readonly historyId: number;
  submit(data: Uint8Array): number;
  close(): void;
}

/** The options of Client.uploadYjsUpdate. */
export interface UploadOptions extends YjsSettings {
  signal?: AbortSignal;
  historyId?: number;
  /** The session that has the update already, and does not download it again. */
  clientId?: string;
  /** The node only checks the update. */
  isDryRun?: true;
  /** See StoreYjsUpdate.restoreCounterClient. */
  restoreCounterClient?: number;
}

/** What resendQueue uses of a Client. */
export interface ResendContext {
  /** Opens a session that has no store. */
  openSession(
    documentId: string,
    options: SessionOptions,
    overrides: { yjs?: YjsSettings; knownSeq?: number; refusesAlias?: boolean },
  ): ResendSession;
  uploadYjsUpdate(documentId: string, update: Uint8Array, options: UploadOptions): Promise<unknown>;
}

/** A queue of the client's user. */
export interface ResendJob extends ClaimedQueue {
  context: ResendContext;
  documentId: string;
  signal: AbortSignal;
  reportWarning: (error: BivaneError) => void;
  /** No session of the document has seen the queue. That of a YjsProvider would have adopted updates. */
  isBackground?: boolean;
  /** The older queues of the document that this attempt has failed to send. */
  failedQueues: { claimed: ClaimedQueue; error: unknown }[];
}
