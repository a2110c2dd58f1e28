import type * as protocol from "./protocol.ts";

/** A node sends no notice to an idle connection, or while its delay dips, so one counts for this long. */
const BUSY_MEMORY_MS = 30_000;
/** Pings are delayed for this multiple of the time that the notices have lasted, up to BUSY_MEMORY_MS. */
const BUSY_MEMORY_FACTOR = 5;

/** Holds back the Opens and Requests of a connection while its node is busy. */
export class RequestThrottle {
  /** The streams whose Open or Request has no answer. */
  readonly unansweredIds = new Set<number>();
  private busyUntil = 0;
  private rememberedUntil = 0;
  private pingsDelayedUntil = 0;
  private maxRequests = 1;
  private timer?: ReturnType<typeof setTimeout>;
  /** Each function sends at most one Open or Request. Those of sessions with pending edits go first. */
  private readonly heldForEdits = new Set<() => void>();
  private readonly heldOthers = new Set<() => void>();

  /** Limits.maxRequests, or 0 without a limit. */
  requestCredits = 0;
  /** The streams of the Requests among unansweredIds. */
  readonly unansweredRequestIds = new Set<number>();
  /** Each function sends at most one Request. Opens pass them. */
  private readonly heldForCredits = new Set<() => void>();

  /** The time until the last Busy notice expires, which is negative afterwards. */
  get remainingMs(): number {
    return this.busyUntil - performance.now();
  }

  get isBusy(): boolean {
    return this.busyUntil > 0 && this.remainingMs > 0;
  }

  get wasRecentlyBusy(): boolean {
    return performance.now() < this.rememberedUntil;
  }

  get delaysPings(): boolean {
    return performance.now() < this.pingsDelayedUntil;
  }

  recordBusy({ durationMs, maxRequests }: protocol.Busy): void {
    this.busyUntil = performance.now() + durationMs;
    this.rememberedUntil = this.busyUntil + BUSY_MEMORY_MS;
    this.pingsDelayedUntil = Math.min(
      Math.max(this.pingsDelayedUntil, this.busyUntil) + BUSY_MEMORY_FACTOR * durationMs,
      this.rememberedUntil,
    );
    this.maxRequests = Math.max(1, maxRequests);
    clearTimeout(this.timer);
    this.timer = setTimeout(() => this.endNotice(), durationMs);
  }

  endNotice(): void {
    clearTimeout(this.timer);
    this.busyUntil = 0;
    this.sendHeldRequests();
  }

  /** Calls `send` once the node takes another request, which is usually at once. */
  scheduleRequest(send: () => void, hasEdits = false): void {
    (hasEdits ? this.heldForEdits : this.heldOthers).add(send);
    this.sendHeldRequests();
  }

  /** `scheduleRequest` for a Request, which also needs a credit. */
  scheduleCreditedRequest(send: () => void, hasEdits: boolean): void {
    this.scheduleRequest(() => {
      if (this.hasCredit && this.heldForCredits.size === 0) send();
      else this.heldForCredits.add(send);
    }, hasEdits);
  }

  recordAnswer(id: number): void {
    this.unansweredIds.delete(id);
    this.unansweredRequestIds.delete(id);
  }

  private get hasCredit(): boolean {
    return this.requestCredits === 0 || this.unansweredRequestIds.size < this.requestCredits;
  }

  /** Gives `send`, if it is still held, the priority of a session with pending edits. */
  expediteRequest(send: () => void): void {
    if (this.heldOthers.delete(send)) this.heldForEdits.add(send);
  }

  sendHeldRequests(): void {
    for (const queue of [this.heldForEdits, this.heldForCredits, this.heldOthers]) {
      for (const send of queue) {
        if (queue === this.heldForCredits && !this.hasCredit) break;
        if (this.isBusy && this.unansweredIds.size >= this.maxRequests) return;
        queue.delete(send);
        send();
      }
    }
  }
}
