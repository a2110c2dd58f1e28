import { Deferred, runWithSignals, sleep } from "./async.ts";
import { decodeBroadcast, encodeBroadcast } from "./broadcast.ts";
import type { QueueMetadata, RestoredEdits } from "./edit-store.ts";
import { BivaneError, isTransientError, markOutcomeUnknown } from "./errors.ts";
import type { Expectation } from "./liveness.ts";
import { Outbox, type Ack, type OutboxListener, type PendingEdit } from "./outbox.ts";
import { isPageHidden, watchVisibility } from "./page.ts";
import { Persistence, type PersistenceListener } from "./persistence.ts";
import { PresenceSender } from "./presence-sender.ts";
import type * as protocol from "./protocol.ts";
import { SessionStream } from "./session-stream.ts";
import type { SessionContext } from "./session-context.ts";
import type { SessionEvents, SessionOptions } from "./session-types.ts";
import { StateEmitter, type SessionState } from "./state.ts";
import type { StoredEdits } from "./stored-edits.ts";
import { Subscription } from "./subscription.ts";
import * as validation from "./validation.ts";

/**
 * The first Open waits this long for the store, whose edits may bring a label. After that it may create the document
 * without one, which then refuses those edits.
 */
const STORED_LABEL_TIMEOUT_MS = 500;

/** One open document. It outlives connections: edits are sent again, and pages continue. */
export class Session extends StateEmitter<SessionEvents> {
  readonly readOnly: boolean;
  /** @internal */
  readonly persistence?: Persistence;
  private currentClientId: string;
  private subscription: Subscription;
  private outbox: Outbox;
  private stream: SessionStream;
  /** Set from an Open until the outbox attaches to its stream. */
  private unusedLimits?: protocol.Limits;
  /**
   * The Append.knownSeq until the first ack, if the session continues a client ID. An earlier session
   * may then have sent the same edits.
   */
  private inheritedKnownSeq?: number;
  private readonly isNodeBusy = () => this.context.connector.connection?.throttle.isBusy ?? false;
  private readonly ownPresence = new PresenceSender(
    (data) => this.stream.send({ setPresence: { data } }),
    this.isNodeBusy,
  );
  /** The label that each Open requires. */
  private residency?: string;
  /** The label of restored edits that other sessions send. */
  private storedResidency?: string;
  /** Restored edits can no longer change the label of the first Open. */
  private isResidencyFinal = false;
  private error?: BivaneError;

  /** Applications call Client.open. */
  constructor(
    private readonly context: SessionContext,
    readonly documentId: string,
    options: SessionOptions,
  ) {
    super();
    const { clientId = generateClientId(), after = 0, nextClientSeq = 1, historyId = 0 } = options;
    validation.validateDocumentId(documentId);
    validation.validateClientId(clientId);
    validation.validateInteger("after", after);
    validation.validateInteger("historyId", historyId);
    validation.validateInteger("nextClientSeq", nextClientSeq, 1);
    this.currentClientId = clientId;
    this.readOnly = options.readOnly ?? false;
    this.residency = options.residency ?? context.yjs?.residency;
    this.subscription = new Subscription(after, options.skipHistory ?? false, historyId);
    if (options.clientId && options.nextClientSeq) {
      this.inheritedKnownSeq = Math.max(1, context.knownSeq ?? 0);
    }
    const omitsKnownSeq = !!options.clientId && !options.nextClientSeq && !context.source;
    this.outbox = this.createOutbox(
      nextClientSeq,
      !options.clientId && !context.source,
      omitsKnownSeq,
    );
    if (context.storedEdits?.canStore(context.yjs) && !this.readOnly) {
      this.persistence = this.createPersistence(context.storedEdits, !options.clientId);
    }
    this.stream = this.createStream();
  }

  /** Names the author of the session's edits. Only the session of a YjsProvider ever changes it. */
  get clientId(): string {
    return this.currentClientId;
  }

  /** Names the history that `lastSeq` belongs to, or is 0. A restore or a revival starts another. */
  get historyId(): number {
    return this.subscription.historyId;
  }

  protected computeState(): SessionState {
    const pendingCount = this.outbox.pendingCount + (this.persistence?.restoredCount ?? 0);
    const isSaved = pendingCount === 0 && !this.persistence?.isRestoring;
    const { isSynced } = this.subscription;
    const refusal = this.persistence?.refusal;
    return { isSynced, isSaved, pendingCount, ...(refusal && { refusal }), error: this.error };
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
    this.ownPresence.data = new Uint8Array(data);
    this.ownPresence.sendPresence();
  }

  /**
   * Sends `data` to the document's other connected clients, which each receive it at most once. It is neither stored
   * nor retried. Returns false if it was dropped, because the session has no connection to a node that takes broadcasts.
   */
  broadcast(data: Uint8Array | string): boolean {
    return this.stream.sendBroadcast(encodeBroadcast(data));
  }

  /** Resolves when the pages have reached `seq`. Rejects if the session ends first. */
  waitForSeq(seq: number): Promise<void> {
    return this.waitUntil(() => this.lastSeq >= seq);
  }

  /** Returns this session's edits that have no ack, also after it has ended. */
  listPendingEdits(): PendingEdit[] {
    return this.outbox.listPendingEdits();
  }

  /** @internal See Outbox.withdrawUnsentEdits. */
  withdrawUnsentEdits(shouldWithdraw: (clientSeqs: number[]) => boolean): void {
    this.outbox.withdrawUnsentEdits(shouldWithdraw);
  }

  /** Ends the session at once. Pending edits stay in the store, from which the client sends them. */
  close(): void {
    this.outbox.sendAppends();
    // An EditSource may have stored more edits since the session ended.
    if (this.error) this.persistence?.close(this.error);
    this.endSession(this.markSentEdits(new BivaneError("closed", "the session is closed")));
  }

  private addEdit(data: Uint8Array, expectedSeq?: number, result?: Deferred<Ack>): number {
    if (this.error) throw this.error;
    if (this.readOnly) throw new BivaneError("permission_denied", "the session is readOnly");
    validation.validateBytes(data, validation.MAX_EDIT_BYTES, "edit_too_large");
    const edit = this.outbox.addEdit(data, expectedSeq, result);
    this.stream.expediteOpen();
    if (expectedSeq === undefined && !this.context.source) this.persistence?.recordEdit(edit);
    this.emitState();
    return edit.clientSeq;
  }

  private createOutbox(
    nextClientSeq: number,
    ownsClientSeqs: boolean,
    omitsKnownSeq = false,
  ): Outbox {
    const listener: OutboxListener = {
      handleAck: (ack) => {
        this.inheritedKnownSeq = undefined;
        if (!this.context.source) this.persistence?.recordAck(ack.clientSeq);
        this.emit("ack", ack);
      },
      handleRetry: (error) => this.emit("warning", error),
      // If the document refuses more than this edit, it also refuses the next Open.
      handleFailure: (error) => this.handleFailure(error, true),
    };
    const { isNodeBusy } = this;
    return new Outbox(nextClientSeq, listener, {
      getKnownSeq: () => this.getKnownSeq(),
      isNodeBusy,
      ownsClientSeqs,
      omitsKnownSeq,
    });
  }

  private getKnownSeq(): number {
    const { recentSeq } = this.subscription;
    if (this.inheritedKnownSeq === undefined) {
      return this.persistence?.isWritingKnownSeq ? 0 : recentSeq;
    }
    // After a restore, the document may end before the inherited seq, and would never accept that.
    return this.inheritedKnownSeq > 1 ? Math.min(this.inheritedKnownSeq, recentSeq) : 1;
  }

  private createStream(): SessionStream {
    const stream: SessionStream = new SessionStream(this.context.connector, {
      fetchToken: () => this.context.fetchToken(this.documentId),
      prepareOpen: (signal) => this.resolveResidency(signal),
      buildOpen: ({ hasYjsSync, hasFragments }) => ({
        documentId: this.documentId,
        clientId: this.clientId,
        editor: !this.readOnly,
        hidden: (!this.readOnly && isPageHidden()) || undefined,
        after: this.lastSeq,
        skipHistory: this.subscription.skipHistory,
        historyId: this.historyId,
        yjs: !!this.context.yjs,
        residency: this.readOnly ? undefined : this.residency,
        keepDeleted: !this.readOnly && !!this.context.yjs?.keepDeleted,
        yjsStateVector: hasYjsSync ? this.context.source?.encodeStateVector?.() : undefined,
        acceptsFragments: hasFragments,
      }),
      getExpectation: () => this.getExpectation(),
      hasPendingEdits: () => this.outbox.pendingCount > 0,
      handleAttach: (limits) => this.handleAttach(limits),
      handleMessage: (message) => this.handleMessage(message),
      handleRefusedOpen: () => this.outbox.revokeSends(),
      handleDetach: () => this.handleDetach(),
      handleRetry: (error) => this.emit("warning", error),
      handleFailure: (error) => {
        if (stream === this.stream) this.handleFailure(this.markSentEdits(error));
      },
    });
    if (!this.readOnly)
      watchVisibility(() => stream.send({ setHidden: isPageHidden() }), stream.signal);
    return stream;
  }

  /** An Open creates the document, so it must know the label of all content that the session may bring. */
  private async resolveResidency(signal: AbortSignal): Promise<void> {
    const { documentId, persistence } = this;
    const { connector, residencyResolver, yjs } = this.context;
    if (this.readOnly || this.residency) return;
    if (persistence && !this.isResidencyFinal) {
      await runWithSignals([signal], (waitSignal) =>
        Promise.race([persistence.firstClaim.promise, sleep(STORED_LABEL_TIMEOUT_MS, waitSignal)]),
      );
    }
    if (this.storedResidency ?? yjs?.rootId) await connector.waitConnected(signal, false);
    this.isResidencyFinal = true;
    if (this.storedResidency) {
      // The session that sends those edits reports a refusal.
      await residencyResolver
        .createDocument(documentId, this.storedResidency, signal)
        .catch((error: unknown) => {
          if (signal.aborted || isTransientError(error)) throw error;
        });
      this.storedResidency = undefined;
    }
    if (yjs?.rootId)
      this.residency ??= await residencyResolver.resolveSubdocument(documentId, yjs.rootId, signal);
  }

  /** The source takes edits with a label only if the session requires that label. Others go in a session of their own. */
  private adoptEdits(restored: RestoredEdits, metadata?: QueueMetadata): Promise<void> | undefined {
    const { source } = this.context;
    const label = metadata?.residency;
    const isNewLabel = !!label && label !== this.residency;
    if (isNewLabel && (this.residency || this.isResidencyFinal)) return undefined;
    const saved = source?.adoptEdits(restored, metadata);
    if (isNewLabel && saved) {
      this.requireResidency(label);
    } else if (isNewLabel) {
      this.storedResidency ??= label;
    }
    return saved;
  }

  /** Later Opens and stored edits get `label`, because they create the document if a restored backup lacks it. */
  private requireResidency(label: string): void {
    this.residency = label;
    this.persistence?.recordResidency(label);
    this.context.source?.handleResidency?.(label);
  }

  private createPersistence(storedEdits: StoredEdits, ownsClientSeqs: boolean): Persistence {
    const { documentId, clientId } = this;
    const { subject, yjs, urls, source } = this.context;
    const metadata: QueueMetadata = {
      subject,
      yjs,
      residency: this.residency,
      url: urls[0],
      otherUrls: urls.slice(1),
      ownsClientSeqs,
    };
    if (source) metadata.adoptedClientIds = [];
    const listener: PersistenceListener = {
      handleRestored: (restored, restoredMetadata) => {
        this.emit("restore", restored);
        return this.adoptEdits(restored, restoredMetadata);
      },
      mergeEdits: (edits) => source?.mergeEdits?.(edits) ?? edits,
      handleProgress: () => {
        this.attachOutbox();
        this.emitState();
        source?.handleStoreRead?.();
      },
      handleWarning: (error) => this.emit("warning", error),
    };
    const { closeSignal } = this.context.connector;
    return new Persistence(storedEdits, { documentId, clientId }, metadata, listener, closeSignal);
  }

  private getExpectation(): Expectation {
    if (!this.subscription.isSynced) return "download";
    return this.outbox.isAwaitingResult ? "answer" : "none";
  }

  private handleAttach(limits: protocol.Limits): void {
    if (this.ownPresence.data.length > 0) this.ownPresence.sendPresence();
    this.unusedLimits = limits;
    this.attachOutbox();
  }

  private attachOutbox(): void {
    if (!this.unusedLimits || this.persistence?.isBlocking) return;
    // If this Open is refused, the next one would wait behind the backlog, and so on without end.
    if (this.outbox.hasLargeBacklog && !this.subscription.isOpened) return;
    const windowSize = this.unusedLimits.maxUnacknowledgedEdits;
    this.unusedLimits = undefined;
    this.context.source?.handleAttach?.();
    const refusesAlias = (this.context.refusesAlias && !!this.context.subject) || undefined;
    this.outbox.attach(
      (append) => this.stream.send({ append: { ...append, refusesAlias } }),
      windowSize,
    );
  }

  private handleMessage(message: protocol.ServerMessage): void {
    const { opened, page, appendResult, presence, broadcast } = message;
    if (appendResult) {
      this.subscription.handleAcks(appendResult.acks);
      this.outbox.handleResult(appendResult);
    } else if (page) {
      this.subscription.handlePage(page);
      this.emit("page", page);
    } else if (presence) {
      this.subscription.handlePresence(presence.changes);
      this.emit("presence", presence.changes);
    } else if (broadcast) {
      this.emit("broadcast", decodeBroadcast(broadcast));
    } else if (opened) {
      this.handleOpened(opened);
    }
    this.emitState();
  }

  private handleOpened(opened: protocol.Opened): void {
    const { knownSeq } = this.subscription;
    if (opened.seq < knownSeq) {
      const message = `the document's last seq is ${opened.seq}, and the session's is ${knownSeq}`;
      return this.handleFailure(this.markSentEdits(new BivaneError("history_changed", message)));
    }
    this.subscription.handleOpened(opened);
    if (opened.residency && !this.readOnly) this.requireResidency(opened.residency);
    this.persistence?.recordOpened(opened);
    this.attachOutbox();
    this.emit("open", opened);
  }

  private handleDetach(): void {
    this.unusedLimits = undefined;
    this.outbox.detach();
    this.ownPresence.stop();
    const removals = this.subscription.handleDetach();
    if (removals.length > 0) this.emit("presence", removals);
    this.emitState();
  }

  /** `error` answers no Append, so it says nothing about the edits that were sent. */
  private markSentEdits(error: BivaneError): BivaneError {
    return this.outbox.hasSentEdits ? markOutcomeUnknown(error) : error;
  }

  private handleFailure(error: BivaneError, isRecoverable = false): void {
    if (error.code === "history_changed") {
      const { message, isOutcomeUnknown } = error;
      this.handleFailure(new BivaneError("history_lost", message, { isOutcomeUnknown }), true);
    } else if (isRecoverable && this.context.source) {
      this.restartSession(error);
    } else {
      this.endSession(error);
    }
  }

  /**
   * A dropped edit may still be on its way, so its client ID is never used again.
   * @internal
   */
  restartSession(reason: BivaneError): void {
    const { outbox } = this;
    outbox.detach();
    outbox.rejectAll(reason);
    this.currentClientId = generateClientId();
    this.outbox = this.createOutbox(1, false);
    this.subscription.restart(reason.code === "history_lost");
    this.context.source?.handleRestart(reason);
    this.stream.close(reason);
    // A listener may have closed the session.
    if (!this.error) this.stream = this.createStream();
    this.emitState();
  }

  /** @internal */
  endSession(error: BivaneError): void {
    if (this.error) return;
    // The client goes on to send stored edits, even refused ones.
    const mayResend = this.persistence && this.outbox.hasUnconditionalEdits;
    if (mayResend && error.code !== "deleted") error = markOutcomeUnknown(error);
    this.error = error;
    this.stream.close(error);
    this.persistence?.close(error);
    if (error.code === "deleted") void this.context.storedEdits?.eraseDocument(this.documentId);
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
