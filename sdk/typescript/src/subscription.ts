import type * as protocol from "./protocol.ts";

/** Returns the seq with which `page` ends, and throws unless it follows `after` without a gap. */
export function getPageEnd(page: protocol.Page, after: number): number {
  let seq = page.snapshot?.seq ?? after;
  if (seq < after) throw new Error(`received a snapshot at seq ${seq} after seq ${after}`);
  for (const edit of page.edits) {
    if (edit.seq !== ++seq) throw new Error(`received seq ${edit.seq}, expected ${seq}`);
  }
  return seq;
}

/** Tracks what a session has received: its position in the edits, and the presence of others. */
export class Subscription {
  readonly presence = new Map<string, Uint8Array>();
  /** The seq of the current stream's Opened. */
  private openedSeq?: number;

  constructor(
    public lastSeq: number,
    public skipHistory: boolean,
    /** 0 until the session has seen a history. */
    public historyId: number,
  ) {}

  get isOpened(): boolean {
    return this.openedSeq !== undefined;
  }

  get isSynced(): boolean {
    return this.openedSeq !== undefined && this.lastSeq >= this.openedSeq;
  }

  /** The seq that the document must have reached, unless it has lost edits. */
  get knownSeq(): number {
    return this.skipHistory ? 0 : this.lastSeq;
  }

  /** The highest seq that the current stream has shown, or 0 before its Opened. */
  get recentSeq(): number {
    return this.openedSeq === undefined ? 0 : Math.max(this.openedSeq, this.lastSeq);
  }

  /** An ack can precede Opened, and is valid only in its own history. */
  handleAcks(acks: protocol.Ack[]): void {
    this.historyId ||= acks[0]?.placement?.historyId ?? 0;
  }

  handleOpened({ seq, historyId }: protocol.Opened): void {
    this.historyId = historyId;
    this.openedSeq = seq;
    if (this.skipHistory) this.lastSeq = seq;
    this.skipHistory = false;
  }

  handlePage(page: protocol.Page): void {
    this.lastSeq = getPageEnd(page, this.lastSeq);
  }

  handlePresence(changes: protocol.Presence[]): void {
    for (const { clientId, data, removed } of changes) {
      if (removed) this.presence.delete(clientId);
      else this.presence.set(clientId, data.slice());
    }
  }

  /** Waits for a new Opened, and for every edit of its history if `isHistoryLost`. */
  restart(isHistoryLost: boolean): void {
    this.openedSeq = undefined;
    if (isHistoryLost) this.lastSeq = this.historyId = 0;
  }

  /** Ends the current stream, and returns the removal of each presence. */
  handleDetach(): protocol.Presence[] {
    this.openedSeq = undefined;
    const clientIds = [...this.presence.keys()];
    this.presence.clear();
    return clientIds.map((clientId) => ({
      clientId,
      subject: "",
      data: new Uint8Array(),
      removed: true,
    }));
  }
}
