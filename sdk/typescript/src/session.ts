import { Deferred, raceAbort } from "./async.ts";
import type { Connector } from "./connector.ts";
import type { EditStore } from "./edit-store.ts";
import { BivaneError } from "./errors.ts";
import type { Expectation } from "./liveness.ts";
import { Outbox, type Ack, type PendingEdit } from "./outbox.ts";
import { Persistence, type RestoredEdits } from "./persistence.ts";
import type * as protocol from "./protocol.ts";
import { SessionStream } from "./session-stream.ts";
import type { SessionEvents, SessionOptions } from "./session-types.ts";
import { StateEmitter, type SessionState } from "./state.ts";
import { Subscription } from "./subscription.ts";
import { fetchToken, type TokenSource } from "./token.ts";
import * as validation from "./validation.ts";

/** What a Session uses of its Client. */
export interface SessionContext {
  connector: Connector;
  getToken?: TokenSource;
  store: EditStore | null;
}

/** One open document. It outlives connections: edits are sent again, and pages continue. */
export class Session extends StateEmitter<SessionEvents> {
  readonly clientId: string;
  readonly readOnly: boolean;
  private readonly subscription: Subscription;
  private readonly outbox: Outbox;
  private readonly stream: SessionStream;
  private readonly persistence?: Persistence;
  /** Set from an Open until the outbox attaches to its stream. */
  private unusedLimits?: protocol.Limits;
  private ownPresence = new Uint8Array();
  private error?: BivaneError;

  /** Applications call Client.open. */
  constructor(
    private readonly context: SessionContext,
    readonly documentId: string,
    options: SessionOptions,
  ) {
    super();
    const { clientId = generateClientId(), after = 0, nextClientSeq = 1 } = options;
    validation.validateDocumentId(documentId);
    validation.validateClientId(clientId);
    validation.validateInteger("after", after);
    validation.validateInteger("nextClientSeq", nextClientSeq, 1);
    this.clientId = clientId;
    this.readOnly = options.readOnly ?? false;
    this.subscription = new Subscription(after, options.skipHistory ?? false);
    this.outbox = this.createOutbox(nextClientSeq);
    this.stream = this.createStream();
    if (context.store && !this.readOnly) this.persistence = this.createPersistence(context.store);
  }

  get state(): SessionState {
    const pendingCount = this.outbox.pendingCount + (this.persistence?.restoredCount ?? 0);
    const isSaved = pendingCount === 0 && !this.persistence?.isRestoring;
    return { isSynced: this.subscription.isSynced, isSaved, pendingCount, error: this.error };
  }

  /** The last seq that a page has delivered. */
  get lastSeq(): number {
    return this.subscription.lastSeq;
  }

  /** The presence of the other sessions, by client ID. */
  get presence(): ReadonlyMap<string, Uint8Array> {
    return this.subscription.presence;
  }

  /** Queues an edit, also offline, and returns its client_seq. The "ack" event confirms it. */
  submit(data: Uint8Array): number {
    return this.addEdit(data);
  }

  /** Like submit, but resolves with the edit's ack. */
  async append(data: Uint8Array): Promise<Ack> {
    const result = new Deferred<Ack>();
    this.addEdit(data, undefined, result);
    return result.promise;
  }

  /**
   * Appends `data` only if `expectedSeq` is the document's last seq, and otherwise rejects with
   * "expected_seq_mismatch". The session accepts no other edit until then. The edit is not written
   * to the store.
   */
  async appendIf(expectedSeq: number, data: Uint8Array): Promise<Ack> {
    validation.validateInteger("expectedSeq", expectedSeq);
    const result = new Deferred<Ack>();
    this.addEdit(data, expectedSeq, result);
    return result.promise;
  }

  /** Replaces this session's ephemeral state, such as a cursor. Null removes it. */
  setPresence(data: Uint8Array | null): void {
    data ??= new Uint8Array();
    validation.validateBytes(data, validation.MAX_PRESENCE_BYTES, "presence_too_large");
    this.ownPresence = new Uint8Array(data);
    this.stream.send({ setPresence: { data: this.ownPresence } });
  }

  /** Resolves when the pages have reached `seq`. Rejects if the session ends first. */
  waitForSeq(seq: number): Promise<void> {
    return this.waitUntil(() => this.lastSeq >= seq);
  }

  /** Returns this session's edits that have no ack, also after it has ended. */
  listPendingEdits(): PendingEdit[] {
    return this.outbox.listPendingEdits();
  }

  /** Ends the session at once. Pending edits may still be applied, and stay in the store. */
  close(): void {
    this.endSession(new BivaneError("closed", "the session is closed"));
  }

  private addEdit(data: Uint8Array, expectedSeq?: number, result?: Deferred<Ack>): number {
    if (this.error) throw this.error;
    if (this.readOnly) throw new BivaneError("permission_denied", "the session is readOnly");
    validation.validateBytes(data, validation.MAX_EDIT_BYTES, "edit_too_large");
    const edit = this.outbox.addEdit(data, expectedSeq, result);
    this.context.connector.expediteReconnect();
    if (expectedSeq === undefined) this.persistence?.recordEdit(edit);
    this.emitState();
    return edit.clientSeq;
  }

  private createOutbox(nextClientSeq: number): Outbox {
    return new Outbox(nextClientSeq, {
      handleAck: (ack) => {
        this.persistence?.recordAck(ack.clientSeq);
        this.emit("ack", ack);
      },
      handleRetry: (error) => this.emit("warning", error),
      handleFailure: (error) => this.endSession(error),
    });
  }

  private createStream(): SessionStream {
    const { documentId, clientId, subscription } = this;
    return new SessionStream(this.context.connector, {
      fetchToken: () => fetchToken(this.context.getToken, documentId),
      buildOpen: () => {
        const { lastSeq: after, skipHistory } = subscription;
        return { documentId, clientId, editor: !this.readOnly, after, skipHistory, historyId: 0 };
      },
      getExpectation: () => this.getExpectation(),
      handleAttach: (limits) => this.handleAttach(limits),
      handleMessage: (message) => this.handleMessage(message),
      handleDetach: () => this.handleDetach(),
      handleRetry: (error) => this.emit("warning", error),
      handleFailure: (error) => this.endSession(error),
    });
  }

  private createPersistence(store: EditStore): Persistence {
    return new Persistence(store, this.documentId, this.clientId, {
      resendEdits: (restored, signal) => this.resendEdits(restored, signal),
      handleRestored: (restored) => {
        this.emit("restore", restored);
        this.emitState();
      },
      handleProgress: () => {
        this.attachOutbox();
        this.emitState();
      },
      handleStoreFailure: (error) => this.emit("warning", error),
      handleRefusal: (error) => this.endSession(error),
    });
  }

  private async resendEdits(
    { clientId, edits }: RestoredEdits,
    signal: AbortSignal,
  ): Promise<void> {
    const options = { clientId, nextClientSeq: edits[0]!.clientSeq, skipHistory: true };
    const session = new Session({ ...this.context, store: null }, this.documentId, options);
    try {
      for (const edit of edits) session.submit(edit.data);
      await raceAbort(session.waitSaved(), signal);
    } finally {
      session.close();
    }
  }

  private getExpectation(): Expectation {
    if (!this.subscription.isSynced) return "download";
    return this.outbox.isAwaitingResult ? "answer" : "none";
  }

  private handleAttach(limits: protocol.Limits): void {
    if (this.ownPresence.length > 0) this.setPresence(this.ownPresence);
    this.unusedLimits = limits;
    this.attachOutbox();
  }

  private attachOutbox(): void {
    if (!this.unusedLimits || this.persistence?.isBlocking) return;
    const windowSize = this.unusedLimits.maxUnacknowledgedEdits;
    this.unusedLimits = undefined;
    this.outbox.attach((append) => this.stream.send({ append }), windowSize);
  }

  private handleMessage({ opened, page, appendResult, presence }: protocol.ServerMessage): void {
    if (appendResult) {
      this.outbox.handleResult(appendResult);
    } else if (page) {
      this.subscription.handlePage(page);
      this.emit("page", page);
    } else if (presence) {
      this.subscription.handlePresence(presence.changes);
      this.emit("presence", presence.changes);
    } else if (opened) {
      this.handleOpened(opened);
    }
    this.emitState();
  }

  private handleOpened(opened: protocol.Opened): void {
    const { knownSeq } = this.subscription;
    if (opened.seq < knownSeq) {
      const message = `the document's last seq is ${opened.seq}, and the session's is ${knownSeq}`;
      return this.endSession(new BivaneError("history_lost", message));
    }
    this.subscription.handleOpened(opened);
    this.emit("open", opened);
  }

  private handleDetach(): void {
    this.unusedLimits = undefined;
    this.outbox.detach();
    const removals = this.subscription.handleDetach();
    if (removals.length > 0) this.emit("presence", removals);
    this.emitState();
  }

  private endSession(error: BivaneError): void {
    if (this.error) return;
    this.error = error;
    this.stream.close(error);
    this.persistence?.close(error);
    this.outbox.rejectAll(error);
    this.emitState();
    if (error.code !== "closed") this.emit("error", error);
  }
}

/** Returns 96 random bits. Every edit in a page carries the ID, so it is shorter than a UUID. */
function generateClientId(): string {
  const bytes = crypto.getRandomValues(new Uint8Array(12));
  return btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_");
}
