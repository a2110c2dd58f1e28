import { addJitter } from "./backoff.ts";
import { STALL_TIMEOUT_MS } from "./transfer.ts";

// A node is silent after PING_DELAY_MS + RTT + PONG_TIMEOUT_MS without a message.
// Both grow with the queueing delay, so that overload causes neither pings nor reconnects.
const PING_DELAY_MS = 100;
const PONG_TIMEOUT_MS = 200;
/** It saves a busy node most pings, and still finds one that has stopped within a second. */
const BUSY_PING_DELAY_MS = 600;
const LONG_KEEPALIVE_INTERVAL_MS = 25_000;
const QUEUEING_FACTOR = 3;
const QUEUEING_HALF_LIFE_MS = 2000;
const KEEPALIVE_INTERVAL_MS = 10_000;
/** With a short keepalive interval, a phone's radio does not have to wake for the ping. */
const SHORT_KEEPALIVE_TIMEOUT_MS = 400;
/** A ping is overdue this long after its RTT. */
const OVERDUE_PING_MS = 80;
/** Lets a typist cause one ping for every other keystroke at most. */
const MIN_CHECK_INTERVAL_MS = 200;
const SECOND_SAMPLE_DELAY_MS = 1000;
/** A ping may be queued behind a page of which no part has arrived yet. */
const DOWNLOAD_TIMEOUT_MS = 2000;

/** What the client awaits: nothing, a small answer, a page of unknown size, or the rest of a transfer. */
export type Expectation = "none" | "answer" | "download" | "transfer";

const PING_MARGINS_MS: Record<Expectation, number> = {
  none: DOWNLOAD_TIMEOUT_MS,
  answer: PONG_TIMEOUT_MS,
  download: DOWNLOAD_TIMEOUT_MS,
  transfer: STALL_TIMEOUT_MS,
};

/** The connection that a LivenessMonitor checks. */
export interface LivenessTarget {
  getExpectation(): Expectation;
  /** Returns the time until the node's last Busy notice expires. */
  getBusyMs?(): number;
  /** The node was recently busy, or the connection is a standby. */
  pingsRarely?(): boolean;
  delaysPings?(): boolean;
  sendPing(): void;
  /** A ping has had no answer. The node has owed one for `silenceMs`. */
  handleOverduePing?(silenceMs: number): void;
  /** The node is silent. `signal` aborts when it sends a message or the monitor stops. */
  handleSilence(signal: AbortSignal): void;
}

/** Pings a node that has sent nothing for too long, and reports it if the silence continues. */
export class LivenessMonitor {
  private extension = { factor: 1, expiresAt: 0 };
  /** The highest recent difference between a round trip and rttMs. */
  private queueing = { delayMs: 0, time: performance.now() };
  private nodeKeepaliveMs = 0;
  private silentSince = performance.now();
  private pingedAt = 0;
  private phase: "idle" | "waiting" | "pinged" = "idle";
  private silence?: AbortController;
  private timer?: ReturnType<typeof setTimeout>;
  private overdueTimer?: ReturnType<typeof setTimeout>;
  private sampleTimer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly target: LivenessTarget,
    public rttMs: number,
  ) {
    this.setTimer(KEEPALIVE_INTERVAL_MS, () => this.checkSilence());
  }

  get isSilent(): boolean {
    return this.silence?.signal.aborted === false;
  }

  /** The age of the ping after which nothing has arrived, if there is one. */
  get pingAgeMs(): number | undefined {
    return this.phase === "pinged" ? performance.now() - this.pingedAt : undefined;
  }

  get queueingDelayMs(): number {
    const { delayMs, time } = this.queueing;
    return delayMs / 2 ** ((performance.now() - time) / QUEUEING_HALF_LIFE_MS);
  }

  /**
   * Pings twice. The handshake gives only an upper bound of the RTT, and the first sample has the
   * queueing delay of the clients that connected at the same time.
   */
  startRttSampling(): void {
    const takeSample = () => this.getBusyMs() > 0 || this.target.sendPing();
    takeSample();
    this.sampleTimer = setTimeout(takeSample, addJitter(SECOND_SAMPLE_DELAY_MS));
  }

  /** Pings at once, because the connection may not have survived a change of the network. */
  checkConnection(): void {
    if (this.phase !== "pinged" && this.getBusyMs() <= 0) this.startPing();
  }

  /** Pings unless the node has just answered, because another socket has sent it something that has no answer. */
  checkAfterSend(): void {
    if (performance.now() - this.pingedAt >= MIN_CHECK_INTERVAL_MS && !this.target.delaysPings?.())
      this.checkConnection();
  }

  /** Records that the client sent a message that has an answer. */
  recordRequest(): void {
    if (this.phase !== "idle") return;
    this.silentSince = performance.now();
    this.startWaiting();
  }

  /** Records that the node sent a message. */
  recordMessage(): void {
    this.silentSince = performance.now();
    if (this.phase !== "pinged") return;
    clearTimeout(this.overdueTimer);
    this.silence?.abort();
    this.startWaiting();
  }

  /** The estimate falls at once and rises slowly. */
  recordRtt(sampleMs: number): void {
    // A sample below rttMs shows a queue at the time of the previous one, which may be long ago.
    this.queueing.delayMs = Math.max(this.queueing.delayMs, this.rttMs - sampleMs);
    const delayMs = Math.max(this.queueingDelayMs, sampleMs - this.rttMs);
    this.queueing = { delayMs, time: performance.now() };
    this.rttMs = Math.min(sampleMs, this.rttMs + (sampleMs - this.rttMs) / 8);
  }

  /** `intervalMs` is that of a Pong, and 0 for the default. */
  setKeepaliveInterval(intervalMs: number): void {
    this.nodeKeepaliveMs = intervalMs;
    if (this.phase === "idle") this.startWaiting();
  }

  /** Multiplies the timeout by `factor` for each silence that starts within `durationMs`. */
  extendTimeout(factor: number, durationMs: number): void {
    this.extension = { factor, expiresAt: performance.now() + durationMs };
  }

  stop(): void {
    clearTimeout(this.sampleTimer);
    clearTimeout(this.overdueTimer);
    clearTimeout(this.timer);
    this.silence?.abort();
  }

  private extendForQueueing(durationMs: number): number {
    return Math.max(durationMs, QUEUEING_FACTOR * this.queueingDelayMs);
  }

  private startWaiting(): void {
    this.phase = "waiting";
    this.setTimer(PING_DELAY_MS, () => this.checkSilence());
  }

  private checkSilence(): void {
    const isIdle = this.target.getExpectation() === "none";
    const keepaliveMs = this.target.pingsRarely?.()
      ? LONG_KEEPALIVE_INTERVAL_MS
      : this.nodeKeepaliveMs || KEEPALIVE_INTERVAL_MS;
    const pingDelayMs = this.target.delaysPings?.() ? BUSY_PING_DELAY_MS : PING_DELAY_MS;
    const intervalMs = isIdle ? keepaliveMs : this.extendForQueueing(pingDelayMs);
    const remainingMs = Math.max(
      this.silentSince + intervalMs - performance.now(),
      this.getBusyMs(),
    );
    if (remainingMs > 0) {
      this.phase = isIdle ? "idle" : "waiting";
      this.setTimer(remainingMs, () => this.checkSilence());
      return;
    }
    this.startPing();
  }

  private getBusyMs(): number {
    return this.target.getBusyMs?.() ?? 0;
  }

  private startPing(): void {
    this.phase = "pinged";
    this.pingedAt = performance.now();
    this.target.sendPing();
    this.checkPing(0);
    const waitedMs = this.target.getExpectation() === "none" ? 0 : this.pingedAt - this.silentSince;
    const overdueMs = this.extendForQueueing(OVERDUE_PING_MS);
    const reportSilence = () => this.target.handleOverduePing?.(waitedMs + overdueMs);
    this.overdueTimer = setTimeout(reportSilence, this.rttMs + overdueMs);
  }

  /**
   * Counts timer intervals instead of reading the clock. A blocked or suspended event loop thus
   * adds one interval only, and reads the node's answer before the next.
   */
  private checkPing(waitedMs: number): void {
    const expectation = this.target.getExpectation();
    const isShortKeepalive = expectation === "none" && this.nodeKeepaliveMs > 0;
    const marginMs = isShortKeepalive ? SHORT_KEEPALIVE_TIMEOUT_MS : PING_MARGINS_MS[expectation];
    const factor = this.silentSince < this.extension.expiresAt ? this.extension.factor : 1;
    const remainingMs = factor * (this.rttMs + this.extendForQueueing(marginMs)) - waitedMs;
    if (remainingMs > 0) {
      const intervalMs = Math.min(PING_DELAY_MS, Math.ceil(remainingMs));
      this.setTimer(intervalMs, () => this.checkPing(waitedMs + intervalMs));
      return;
    }
    this.silence = new AbortController();
    this.target.handleSilence(this.silence.signal);
  }

  private setTimer(delayMs: number, callback: () => void): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(callback, Math.ceil(delayMs));
  }
}
