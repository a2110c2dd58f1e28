import { createWebSocket } from "#platform";
import { coalesceCalls, Deferred, sleep } from "./async.ts";
import { BivaneError, createRetryableError, decodeError } from "./errors.ts";
import { concatenateParts, FrameAssembler } from "./frame-assembler.ts";
import { LivenessMonitor, type Expectation } from "./liveness.ts";
import { isPageHidden } from "./page.ts";
import * as protocol from "./protocol.ts";
import { RequestThrottle } from "./throttle.ts";
import { TransferTracker } from "./transfer.ts";

/** Only a frame with a single message exceeds this size. */
export const FRAME_TARGET_BYTES = 32 << 10;
const TRANSFER_POLL_INTERVAL_MS = 100;
const REQUEST_POLL_INTERVAL_MS = 10;
const MAX_REQUEST_WAIT_MS = 2000;
/** By this age of a connection, the sessions have sent what they had pending. */
const MIN_CATCH_UP_MS = 1000;
/** A client that has had no edit for this long uses all of Pong.reconnectSpreadMs. */
const QUIET_PERIOD_MS = 10_000;
/** Up to this spread, the pace of the standby's warnings suffices for the clients of a failed node. */
const MAX_UNCROWDED_SPREAD_MS = 4000;

/** A ClientMessage without its stream ID. */
export type Command = Omit<protocol.ClientMessage, "id">;

/** Receives the messages of one session or request. */
export interface StreamHandler {
  handleMessage(message: protocol.ServerMessage): void;
  handleDisconnect(error: BivaneError): void;
  getExpectation(): Expectation;
}

/** One session or request on a connection. */
export interface Stream {
  send(command: Command): void;
  /** Stops the delivery of messages to the handler. */
  release(): void;
}

/** One WebSocket to one node. It multiplexes streams and detects a silent node. */
export class Connection {
  /** Set when `opened` resolves. */
  hello!: protocol.Hello;
  handshakeMs = 0;
  /** The client has chosen the connection by its RTT. */
  isMeasured = false;
  /** How long the node has asked the client to use another site. Set when `avoided` resolves. */
  avoidSiteMs = 0;
  readonly avoided = new Deferred();
  readonly opened = new Deferred();
  readonly closed = new Deferred<BivaneError>();
  closeReason?: BivaneError;
  /** No stream awaited an answer when the connection closed. */
  wasIdle = false;
  /** That of the last Pong. */
  reconnectSpreadMs = 0;
  /** At some time after MIN_CATCH_UP_MS, the node had answered all that the client awaited. */
  hasCaughtUp = false;
  liveness?: LivenessMonitor;
  /** See LivenessTarget.handleSilence. */
  onSilence?: (signal: AbortSignal) => void;
  /** The node has refused a token that is valid or another socket, so another node should replace it. */
  onRefusal?: (reason: BivaneError) => void;
  onOverduePing?: (silenceMs: number) => void;
  onNetworkChange?: () => void;
  readonly throttle = new RequestThrottle();
  readonly transfer = new TransferTracker();

  /** Set while the connection is a standby. */
  private onStandbyWarning?: (warning: protocol.StandbyWarning) => void;
  private readonly assembler = new FrameAssembler();
  private readonly socket: WebSocket;
  private readonly controller = new AbortController();
  private readonly createdAt = performance.now();
  private readonly handshakeTimer: ReturnType<typeof setTimeout>;
  private readonly handlers = new Map<number, StreamHandler>();
  private readonly requestIds = new Set<number>();
  private readonly pongs = new Map<number, Deferred>();
  private readonly scheduleFlush = coalesceCalls(() => this.flushFrame());
  private frameParts: Uint8Array[] = [];
  private frameBytes = 0;
  private lastStreamId = 0;
  private editedAt = -Infinity;
  private lastNonce = 0;

  constructor(
    readonly url: string,
    handshakeTimeoutMs: number,
    query: string,
  ) {
    this.socket = createWebSocket(
      `${url.replace(/^http/, "ws")}/v1/ws?parts=1${query}`,
      protocol.SUBPROTOCOL,
    );
    this.socket.binaryType = "arraybuffer";
    this.socket.onmessage = (event) => this.handleFrame(new Uint8Array(event.data as ArrayBuffer));
    this.socket.onerror = (event) =>
      this.fail("connection_lost", (event as ErrorEvent).message ?? "WebSocket error");
    this.socket.onclose = ({ code }) => this.fail("connection_lost", `closed with code ${code}`);
    this.handshakeTimer = setTimeout(
      () => this.fail("connection_lost", `no Hello within ${handshakeTimeoutMs} ms`),
      handshakeTimeoutMs,
    );
  }

  /** Aborts with `closeReason`. */
  get signal(): AbortSignal {
    return this.controller.signal;
  }

  /** A large edit, page or snapshot is on its way to or from a node that works. */
  get isTransferring(): boolean {
    return this.transfer.isActive && !this.closeReason && !this.liveness?.isSilent;
  }

  /** Resolves when replacing the connection would restart no transfer. */
  async waitForTransfers(): Promise<void> {
    while (this.isTransferring) await sleep(TRANSFER_POLL_INTERVAL_MS, this.signal).catch(() => {});
  }

  /** Resolves when replacing the connection would repeat no request, or after MAX_REQUEST_WAIT_MS. */
  async waitForRequests(): Promise<void> {
    const deadline = performance.now() + MAX_REQUEST_WAIT_MS;
    while (this.requestIds.size > 0 && !this.closeReason && performance.now() < deadline) {
      await sleep(REQUEST_POLL_INTERVAL_MS, this.signal).catch(() => {});
    }
  }

  /** Sends `command` under a new stream ID. Throws if the connection is closed. */
  openStream(command: Command, handler: StreamHandler): Stream {
    if (this.closeReason) throw this.closeReason;
    const id = ++this.lastStreamId;
    this.sendMessage({ id, ...command });
    this.handlers.set(id, handler);
    this.throttle.unansweredIds.add(id);
    if (command.request) {
      for (const ids of [this.requestIds, this.throttle.unansweredRequestIds]) ids.add(id);
    }
    return {
      send: (nextCommand) => this.sendMessage({ id, ...nextCommand }),
      release: () => {
        for (const ids of [this.handlers, this.requestIds]) ids.delete(id);
        this.throttle.recordAnswer(id);
      },
    };
  }

  /** Pings the node, and returns the RTT in milliseconds, or Infinity if the connection closes. */
  async measureRtt(): Promise<number> {
    const startedAt = performance.now();
    const pong = new Deferred();
    this.pongs.set(++this.lastNonce, pong);
    this.sendMessage({ id: 0, ping: { nonce: this.lastNonce } });
    if (!this.closeReason) await pong.promise;
    if (this.closeReason) return Infinity;
    const rttMs = performance.now() - startedAt;
    this.liveness?.recordRtt(rttMs);
    return rttMs;
  }

  /** Notes an edit, an ack or a broadcast, also on another socket to the node. */
  recordEdit(): void {
    this.editedAt = performance.now();
  }

  hasEditWithin(periodMs: number): boolean {
    return performance.now() - this.editedAt < periodMs;
  }

  /** Returns the longest time for which the client lets the others of its node reconnect first. It grows with the age of the last edit. */
  getYieldMs(): number {
    const quietFraction = Math.min(1, (performance.now() - this.editedAt) / QUIET_PERIOD_MS);
    return quietFraction * this.reconnectSpreadMs;
  }

  get isCrowded(): boolean {
    return this.reconnectSpreadMs > MAX_UNCROWDED_SPREAD_MS;
  }

  /** Makes the node watch that of `primary`, and pass its warnings to `onWarning`. */
  startStandby(
    { site, node }: protocol.Hello,
    onWarning: (warning: protocol.StandbyWarning) => void,
  ): void {
    this.onStandbyWarning = onWarning;
    this.sendMessage({ id: 0, standby: { site, node } });
  }

  /** Has the node of a standby check that of the primary now. */
  reportPrimarySilence(silenceMs: number): void {
    this.sendMessage({ id: 0, primarySilenceMs: Math.ceil(silenceMs) });
  }

  endStandby(): void {
    this.onStandbyWarning = undefined;
    this.sendMessage({ id: 0, standby: { site: "", node: "" } });
  }

  /** Closes the socket and passes `reason` to every stream. */
  close(reason = createRetryableError("connection_replaced", "the client left the node")): void {
    if (this.closeReason) return;
    this.flushFrame();
    this.closeReason = reason;
    this.wasIdle = this.getExpectation() === "none";
    clearTimeout(this.handshakeTimer);
    this.liveness?.stop();
    this.socket.close();
    this.controller.abort(reason);
    this.opened.reject(reason);
    this.closed.resolve(reason);
    for (const pong of this.pongs.values()) pong.resolve();
    for (const handler of this.handlers.values()) handler.handleDisconnect(reason);
    this.handlers.clear();
    this.throttle.requestCredits = 0; // Each held request then fails with the connection.
    this.throttle.endNotice();
  }

  private fail(code: string, detail: string): void {
    this.close(createRetryableError(code, `connection to ${this.url} failed: ${detail}`));
  }

  private sendMessage(message: protocol.ClientMessage): void {
    if (this.closeReason) return;
    if (message.open ?? message.append ?? message.request) this.liveness?.recordRequest();
    // The concatenation of encoded frames is the encoding of one frame with all their messages.
    const part = protocol.ClientFrame.encode({ messages: [message] }).finish();
    if (message.append ?? message.yjsUpdate) this.transfer.recordAppend(part.length);
    if (this.frameBytes + part.length > FRAME_TARGET_BYTES) this.flushFrame();
    this.frameParts.push(part);
    this.frameBytes += part.length;
    this.scheduleFlush();
  }

  private flushFrame(): void {
    if (this.frameBytes === 0) return;
    const frame = concatenateParts(this.frameParts, this.frameBytes);
    this.frameParts = [];
    this.frameBytes = 0;
    this.socket.send(frame);
  }

  private handleFrame(data: Uint8Array): void {
    if (this.closeReason) return;
    this.liveness?.recordMessage();
    try {
      const messages = this.assembler.addPart(data);
      this.transfer.recordPart(this.assembler.hasIncompleteMessage);
      for (const message of messages) this.handleMessage(message);
      this.throttle.sendHeldRequests();
      this.hasCaughtUp ||=
        performance.now() - this.createdAt > MIN_CATCH_UP_MS && this.getExpectation() === "none";
    } catch (error) {
      this.fail("invalid_response", String(error));
    }
  }

  private handleMessage(message: protocol.ServerMessage): void {
    if (message.hello) return this.handleHello(message.hello);
    if (message.goAway) return this.close(decodeError(message.goAway));
    if (message.standbyWarning) return this.onStandbyWarning?.(message.standbyWarning);
    // A busy node is relieved of its standbys first.
    if (this.onStandbyWarning && (message.busy ?? message.avoidSiteMs)) return this.close();
    if (message.busy) return this.throttle.recordBusy(message.busy);
    if (message.avoidSiteMs) {
      this.avoidSiteMs = message.avoidSiteMs;
      return this.avoided.resolve();
    }
    if (message.opened ?? message.response) this.throttle.recordAnswer(message.id);
    if (message.appendResult ?? message.page ?? message.broadcast) this.recordEdit();
    if (message.appendResult) this.transfer.recordAppendResult();
    if (message.inProgress) return this.transfer.recordProgress();
    if (message.pong) return this.handlePong(message.pong);
    const error =
      message.appendResult?.error ?? message.response?.error ?? message.stalled ?? message.closed;
    if (error?.code === "site_isolated") return this.close(decodeError(error));
    this.handlers.get(message.id)?.handleMessage(message);
  }

  private handlePong({ nonce, keepaliveMs, reconnectSpreadMs }: protocol.Pong): void {
    // The node is still reading what the client has sent.
    if (nonce === 0) return this.transfer.recordProgress();
    this.liveness?.setKeepaliveInterval(isPageHidden() || this.onStandbyWarning ? 0 : keepaliveMs);
    this.reconnectSpreadMs = reconnectSpreadMs ?? 0;
    this.pongs.get(nonce)?.resolve();
    this.pongs.delete(nonce);
  }

  private handleHello(hello: protocol.Hello): void {
    if (this.liveness || !hello.limits) throw new Error("Hello is repeated or has no limits");
    clearTimeout(this.handshakeTimer);
    this.hello = hello;
    this.throttle.requestCredits = hello.limits.maxRequests;
    this.handshakeMs = performance.now() - this.createdAt;
    this.liveness = new LivenessMonitor(
      {
        getExpectation: () => this.getExpectation(),
        pingsRarely: () => this.throttle.wasRecentlyBusy || this.onStandbyWarning !== undefined,
        delaysPings: () => this.throttle.delaysPings,
        getBusyMs: () => this.throttle.remainingMs,
        sendPing: () => void this.measureRtt(),
        handleOverduePing: (silenceMs) => this.onOverduePing?.(silenceMs),
        handleSilence: (signal) => this.onSilence?.(signal),
      },
      // The handshake takes at least two round trips.
      this.handshakeMs / 2,
    );
    this.opened.resolve();
  }

  private getExpectation(): Expectation {
    if (this.transfer.isActive) return "transfer";
    const expectations = Array.from(this.handlers.values(), (handler) => handler.getExpectation());
    if (expectations.includes("download")) return "download";
    return expectations.includes("answer") ? "answer" : "none";
  }
}
