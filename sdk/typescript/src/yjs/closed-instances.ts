import { sleep } from "../async.ts";
import type { Client } from "../client.ts";
import type { YjsSettings } from "../edit-store.ts";
import { BivaneError, hasErrorCode } from "../errors.ts";
import type { Session } from "../session.ts";
import type { SessionState } from "../state.ts";
import { FIRST_RETRY_INTERVAL_MS, getNextRetryIntervalMs } from "../stored-edits.ts";

interface Sender {
  session: Session;
  /** Why the last session has ended, until the next one has opened. */
  failure?: BivaneError;
  controller: AbortController;
}

/**
 * Sends what the closed instances of subdocuments have left in the store, and reports whether that is saved.
 * For each such subdocument it opens a session without a Y.Doc, until a new instance takes the same queues.
 */
export class ClosedInstances {
  /** By document ID. */
  private readonly senders = new Map<string, Sender>();

  constructor(
    private readonly client: Client,
    private readonly reportWarning: (error: BivaneError) => void,
    private readonly handleChange: () => void,
  ) {}

  listStates(): SessionState[] {
    return Array.from(this.senders.values(), ({ session, failure }) => ({
      ...session.state,
      isSynced: true,
      isSaved: false,
      error: failure,
    }));
  }

  /** Follows the close of an instance of `documentId` with unsaved changes. */
  startSending(documentId: string, yjs: YjsSettings, failure?: BivaneError): void {
    this.openSession(documentId, yjs, FIRST_RETRY_INTERVAL_MS, failure);
  }

  /** Reports whether changes of `documentId` were unsaved. */
  stopSending(documentId: string): boolean {
    const sender = this.senders.get(documentId);
    this.senders.delete(documentId);
    sender?.controller.abort();
    sender?.session.close();
    return !!sender;
  }

  /** Leaves the queues to the client. They still count as unsaved. */
  destroy(): void {
    for (const { session, controller } of this.senders.values()) {
      controller.abort();
      session.close();
    }
  }

  private openSession(
    documentId: string,
    yjs: YjsSettings,
    retryIntervalMs: number,
    failure?: BivaneError,
  ): void {
    this.stopSending(documentId);
    const session = this.client.openSession(documentId, { skipHistory: true }, { yjs });
    const sender: Sender = { session, failure, controller: new AbortController() };
    const { signal } = sender.controller;
    this.senders.set(documentId, sender);
    session.on("warning", this.reportWarning);
    session.on("open", () => (sender.failure = undefined));
    session.on("state", ({ isSaved, error }) => {
      if (signal.aborted) return;
      // The client has erased the edits of a deleted document.
      if (isSaved || hasErrorCode(error, "deleted")) this.stopSending(documentId);
      else if (error) sender.failure = describeFailure(documentId, error);
      this.handleChange();
    });
    session.on("error", () => {
      const nextIntervalMs = getNextRetryIntervalMs(retryIntervalMs);
      const reopen = () => this.openSession(documentId, yjs, nextIntervalMs, sender.failure);
      sleep(retryIntervalMs, signal).then(reopen, () => {});
    });
  }
}

export function describeFailure(documentId: string, cause: BivaneError): BivaneError {
  return new BivaneError(cause.code, `subdocument "${documentId}": ${cause.message}`, { cause });
}
