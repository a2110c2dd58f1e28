import { coalesceCalls, type Deferred } from "./async.ts";
import { Backoff } from "./backoff.ts";
import { FRAME_TARGET_BYTES } from "./connection.ts";
import { BivaneError, decodeError, markOutcomeUnknown } from "./errors.ts";
import type * as protocol from "./protocol.ts";
import { MAX_DOCUMENT_BYTES } from "./validation.ts";

/** Each edit also counts EDIT_OVERHEAD_BYTES, which bounds empty ones. */
const MAX_PENDING_BYTES = MAX_DOCUMENT_BYTES;
const EDIT_OVERHEAD_BYTES = 128;

/**
 * A token that waits behind more than this on a connection may expire first. It takes 30 s at
 * 70 kbit/s, and a node asks for a new token 30 s before the old one expires.
 */
export const MAX_BYTES_BEFORE_TOKEN = 256 << 10;

/** Confirms that an edit is stored in two failure domains. */
export interface Ack {
  clientSeq: number;
  /** 0, with no placement, if the first ack was lost and the document has since discarded it. */
  seq: number;
  epoch: number;
  /** The site that ordered the edit. */
  owner: string;
  /** The sites that had stored the edit. */
  storedAt: string[];
  /** From the submission of the edit to this ack, with retries and time offline. */
  latencyMs: number;
}

/** An edit without an ack. */
export interface PendingEdit {
  clientSeq: number;
  data: Uint8Array;
}

interface Entry extends PendingEdit {
  submittedAt: number;
  sendCount: number;
  /** See Append.knownSeq. Once it is above 0, it never changes. */
  knownSeq: number;
  expectedSeq?: number;
  result?: Deferred<Ack>;
  ack?: Omit<Ack, "latencyMs">;
  error?: protocol.Error;
}

/** Receives the events of an Outbox. */
export interface OutboxListener {
  /** Called in order, once for each edit. */
  handleAck(ack: Ack): void;
  handleRetry(error: BivaneError): void;
  /** The first pending edit got a terminal error. */
  handleFailure(error: BivaneError): void;
}

/** What an Outbox asks of its session. */
export interface OutboxPolicy {
  /** Returns the Append.knownSeq of an edit that is first sent now. */
  getKnownSeq(): number;
  /** The document then never forgets the client, so the application may repeat the session at any time. */
  omitsKnownSeq?: boolean;
  isNodeBusy(): boolean;
  /** No other edits can have the client_seqs of the pending ones, so "already_applied" confirms these. */
  ownsClientSeqs: boolean;
}

const DEFAULT_POLICY = { getKnownSeq: () => 0, isNodeBusy: () => false, ownsClientSeqs: false };

/** The state of an Outbox that lasts for one Open. */
interface Attachment {
  send: (append: protocol.Append) => void;
  windowSize: number;
  nextClientSeqToSend: number;
  unansweredCount: number;
  /** An Append failed, so nothing is sent until all are answered and the backoff has elapsed. */
  isPaused: boolean;
  placement?: protocol.Placement;
  retryTimer?: ReturnType<typeof setTimeout>;
}

/** Pipelines the edits of one session, and sends them again until each has an ack. */
export class Outbox {
  private readonly entries = new Map<number, Entry>();
  private readonly backoff = new Backoff();
  private readonly scheduleSend = coalesceCalls(() => this.sendAppends());
  private pendingBytes = 0;
  private attachment?: Attachment;

  constructor(
    private firstClientSeq: number,
    private readonly listener: OutboxListener,
    private readonly policy: OutboxPolicy = DEFAULT_POLICY,
  ) {}

  get pendingCount(): number {
    return this.entries.size;
  }

  get hasLargeBacklog(): boolean {
    return this.pendingBytes > MAX_BYTES_BEFORE_TOKEN;
  }

  /** A node may have received some pending edit. Edits are sent in order. */
  get hasSentEdits(): boolean {
    return (this.entries.get(this.firstClientSeq)?.sendCount ?? 0) > 0;
  }

  /** Only the last pending edit can be conditional. */
  get hasUnconditionalEdits(): boolean {
    const first = this.entries.get(this.firstClientSeq);
    return first !== undefined && first.expectedSeq === undefined;
  }

  get isAwaitingResult(): boolean {
    return (this.attachment?.unansweredCount ?? 0) > 0;
  }

  listPendingEdits(): PendingEdit[] {
    return Array.from(this.entries.values(), ({ clientSeq, data }) => ({ clientSeq, data }));
  }

  /** Queues a copy of `data`. `result` receives its ack or its error. */
  addEdit(data: Uint8Array, expectedSeq?: number, result?: Deferred<Ack>): PendingEdit {
    // A refused conditional edit frees its client_seq, which would renumber any later edit.
    if (this.entries.get(this.firstClientSeq + this.entries.size - 1)?.expectedSeq !== undefined) {
      throw new BivaneError(
        "conditional_append_pending",
        "the previous appendIf has no result yet",
      );
    }
    if (this.pendingBytes + data.length + EDIT_OVERHEAD_BYTES > MAX_PENDING_BYTES) {
      throw new BivaneError(
        "too_many_pending_edits",
        `pending edits would exceed ${MAX_PENDING_BYTES} bytes`,
      );
    }
    const edit = { clientSeq: this.firstClientSeq + this.entries.size, data: new Uint8Array(data) };
    this.entries.set(edit.clientSeq, {
      clientSeq: edit.clientSeq,
      data: edit.data,
      expectedSeq,
      result,
      submittedAt: performance.now(),
      sendCount: 0,
      knownSeq: 0,
    });
    this.pendingBytes += data.length + EDIT_OVERHEAD_BYTES;
    this.scheduleSend();
    return edit;
  }

  /** Removes the edits that no node has seen if `shouldWithdraw` says so. The next edits get their client_seqs. */
  withdrawUnsentEdits(shouldWithdraw: (clientSeqs: number[]) => boolean): void {
    const unsent = [...this.entries.values()].filter(({ sendCount }) => sendCount === 0);
    if (!shouldWithdraw(unsent.map(({ clientSeq }) => clientSeq))) return;
    for (const entry of unsent) this.removeEntry(entry);
  }

  /** Sends every pending edit through `send`, at most `windowSize` beyond the last ack. */
  attach(send: Attachment["send"], windowSize: number): void {
    this.attachment = {
      send,
      windowSize,
      nextClientSeqToSend: this.firstClientSeq,
      unansweredCount: 0,
      isPaused: false,
    };
    this.sendAppends();
  }

  /** Takes note that the node has refused the Open, and so has ignored the Appends behind it. */
  revokeSends(): void {
    const endClientSeq = this.attachment?.nextClientSeqToSend ?? 0;
    for (let clientSeq = this.firstClientSeq; clientSeq < endClientSeq; clientSeq++) {
      this.getEntry(clientSeq).sendCount--;
    }
  }

  detach(): void {
    clearTimeout(this.attachment?.retryTimer);
    this.attachment = undefined;
    this.clearResults();
  }

  /** Rejects the result of every pending edit. The edits stay listed. */
  rejectAll(error: BivaneError): void {
    for (const entry of this.entries.values()) entry.result?.reject(error);
  }

  handleResult(result: protocol.AppendResult): void {
    const attachment = this.attachment;
    if (!attachment) throw new Error("received an AppendResult without an Append");
    attachment.unansweredCount--;
    this.recordResult(attachment, result);
    this.releaseAcknowledgedEdits();
    if (this.attachment !== attachment) return;
    if (!attachment.isPaused) this.sendAppends();
    else if (attachment.unansweredCount === 0) this.handleFirstError(attachment);
  }

  private recordResult(attachment: Attachment, result: protocol.AppendResult): void {
    let clientSeq = result.firstClientSeq;
    for (const ack of result.acks) {
      attachment.placement = ack.placement ?? attachment.placement;
      if (!attachment.placement) throw new Error("the session's first Ack has no placement");
      const { epoch, owner, storedAt } = attachment.placement;
      for (let seq = ack.firstSeq; seq < ack.firstSeq + ack.count; seq++, clientSeq++) {
        this.getEntry(clientSeq).ack = { clientSeq, seq, epoch, owner, storedAt };
      }
    }
    if (result.error) {
      this.getEntry(clientSeq).error = result.error;
      attachment.isPaused = true;
    }
  }

  private releaseAcknowledgedEdits(): void {
    const now = performance.now();
    for (;;) {
      const entry = this.entries.get(this.firstClientSeq);
      if (!entry?.ack) return;
      this.removeEntry(entry);
      this.firstClientSeq++;
      this.backoff.reset();
      const ack = Object.assign(entry.ack, { latencyMs: now - entry.submittedAt });
      entry.result?.resolve(ack);
      this.listener.handleAck(ack);
    }
  }

  private handleFirstError(attachment: Attachment): void {
    const entry = this.getEntry(this.firstClientSeq);
    if (!entry.error) throw new Error(`client_seq ${entry.clientSeq} has no ack and no error`);
    const error = decodeError(entry.error);
    const isMismatch = error.code === "expected_seq_mismatch" && entry.expectedSeq !== undefined;
    if (error.retryable) {
      const delayMs = this.backoff.takeDelayMs(error.retryAfterMs);
      attachment.retryTimer = setTimeout(() => this.resumeSending(attachment), delayMs);
      this.listener.handleRetry(error);
    } else if (this.confirmsEdits(entry.error)) {
      this.acknowledgeWithoutSeqs(entry.error.nextClientSeq);
      this.resumeSending(attachment);
    } else if (["already_applied", "client_expired"].includes(error.code)) {
      // The document cannot compare the edit with the one that it may have applied.
      this.listener.handleFailure(markOutcomeUnknown(error));
    } else if (entry.sendCount > 1 && !(isMismatch && entry.expectedSeq! < error.seq)) {
      // Another node may hold an earlier copy. Only a seq that the document has passed stops that.
      this.listener.handleFailure(markOutcomeUnknown(error));
    } else if (isMismatch) {
      this.removeEntry(entry);
      this.resumeSending(attachment);
      entry.result?.reject(error);
    } else {
      this.listener.handleFailure(error);
    }
  }

  private confirmsEdits({ code, nextClientSeq }: protocol.Error): boolean {
    return (
      code === "already_applied" &&
      this.policy.ownsClientSeqs &&
      (this.entries.get(nextClientSeq - 1)?.sendCount ?? 0) > 0
    );
  }

  private acknowledgeWithoutSeqs(nextClientSeq: number): void {
    for (let clientSeq = this.firstClientSeq; clientSeq < nextClientSeq; clientSeq++) {
      this.getEntry(clientSeq).ack ??= { clientSeq, seq: 0, epoch: 0, owner: "", storedAt: [] };
    }
    this.releaseAcknowledgedEdits();
  }

  private resumeSending(attachment: Attachment): void {
    this.clearResults();
    attachment.isPaused = false;
    attachment.nextClientSeqToSend = this.firstClientSeq;
    this.sendAppends();
  }

  private clearResults(): void {
    for (const entry of this.entries.values()) entry.ack = entry.error = undefined;
  }

  /** Sends the edits that the window allows. Otherwise addEdit does that in a microtask. */
  sendAppends(): void {
    const attachment = this.attachment;
    if (!attachment || attachment.isPaused) return;
    const endClientSeq = this.firstClientSeq + Math.min(this.entries.size, attachment.windowSize);
    while (attachment.nextClientSeqToSend < endClientSeq) {
      // A busy node gets one Append at a time, so that the edits behind it share the next.
      if (attachment.unansweredCount > 0 && this.policy.isNodeBusy()) return;
      const append = this.buildAppend(attachment.nextClientSeqToSend, endClientSeq);
      attachment.nextClientSeqToSend += append.edits.length;
      attachment.unansweredCount++;
      attachment.send(append);
    }
  }

  private buildAppend(firstClientSeq: number, endClientSeq: number): protocol.Append {
    const first = this.getEntry(firstClientSeq);
    let knownSeq = this.recordSend(first);
    const edits = [first.data];
    let byteCount = first.data.length;
    for (let clientSeq = firstClientSeq + 1; clientSeq < endClientSeq; clientSeq++) {
      const entry = this.getEntry(clientSeq);
      byteCount += entry.data.length;
      if (byteCount > FRAME_TARGET_BYTES || entry.expectedSeq !== undefined) break;
      knownSeq = Math.min(knownSeq, this.recordSend(entry));
      edits.push(entry.data);
    }
    const isFirstUnacknowledged = firstClientSeq === this.firstClientSeq;
    return {
      firstClientSeq,
      edits,
      expectedSeq: first.expectedSeq,
      knownSeq: this.policy.omitsKnownSeq ? undefined : knownSeq,
      isFirstUnacknowledged,
    };
  }

  /** Returns the knownSeq of `entry`. */
  private recordSend(entry: Entry): number {
    entry.sendCount++;
    return (entry.knownSeq ||= this.policy.getKnownSeq());
  }

  private getEntry(clientSeq: number): Entry {
    const entry = this.entries.get(clientSeq);
    if (!entry) throw new Error(`client_seq ${clientSeq} is not pending`);
    return entry;
  }

  private removeEntry(entry: Entry): void {
    this.entries.delete(entry.clientSeq);
    this.pendingBytes -= entry.data.length + EDIT_OVERHEAD_BYTES;
  }
}
