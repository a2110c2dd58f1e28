import { createWebSocket } from "#platform";
import { raceAbort, sleep } from "./async.ts";
import type { Connection } from "./connection.ts";
import type { Connector } from "./connector.ts";
import { BivaneError, createRetryableError } from "./errors.ts";

/** Captures the path and the query of either protocol. */
const URL_PATTERN = /\/\/[^/]*(?:\/.*?)??(\/yjs\/.*|\/hocuspocus\/?(?:\?.*)?)$/s;
/** The first byte of the y-websocket messages that carry updates. */
const SYNC_MESSAGE_TYPE = 0;
/** After this long without a node, an open socket reports a close, so that the provider shows its real status. */
const MAX_GAP_MS = 1000;
/** Exceeds the 2 s for which a busy node holds a handshake. Behind a load balancer, it may have reached a node that hangs. */
const FIRST_HANDSHAKE_TIMEOUT_MS = 2500;
const HANDSHAKE_ROUND_TRIPS = 4;
const SEARCH_POLL_INTERVAL_MS = 10;
const TOKEN_REFUSAL_CODE = 4401;
const ABNORMAL_CLOSE = { code: 1006, reason: "" };

/** The part of a CloseEvent that y-websocket reads. */
interface CloseStatus {
  code: number;
  reason: string;
}

/** The codes with which a node refuses the document, as every other node would. */
function isRefusal({ code }: CloseStatus): boolean {
  return code >= 4400 && code < 4500;
}

/**
 * The part of WebSocket that y-websocket and Hocuspocus use, connected to whichever node a Connector uses. After a change
 * of node it calls `onopen` again, without a close. The provider then syncs as after a reconnect, which
 * also sends the updates of the gap, but skips its backoff and keeps the other users' awareness states.
 */
export class FollowingWebSocket {
  readonly CONNECTING = 0;
  readonly OPEN = 1;
  readonly CLOSED = 3;
  readyState: number = this.CONNECTING;
  binaryType = "arraybuffer";
  onopen: ((event: Event) => void) | null = null;
  onmessage: ((event: MessageEvent) => void) | null = null;
  onclose: ((status: CloseStatus) => void) | null = null;

  /** Between two nodes this is undefined or connecting, while `readyState` stays OPEN: Hocuspocus would queue its messages. */
  private socket?: WebSocket;
  private hasSocketOpened = false;
  /** `socket` has received nothing, and was dialled long after the provider put its token into the URL. */
  private mayHaveStaleToken = false;
  private readonly createdAt = performance.now();
  /** Set between two nodes while the client lets others reconnect first, until the provider sends an update. */
  private isYielding = false;
  private readonly isHocuspocus: boolean;
  private handshakeTimer?: ReturnType<typeof setTimeout>;
  private gapTimer?: ReturnType<typeof setTimeout>;
  private readonly controller = new AbortController();

  /** Of `url`, only the part from "/yjs/" or "/hocuspocus" on counts. */
  constructor(
    private readonly connector: Connector,
    readonly url: string,
    private readonly protocols: string | string[] = [],
  ) {
    const path = URL_PATTERN.exec(url)?.[1];
    if (!path) {
      const message = 'the URL of a provider must end with "/yjs" or "/hocuspocus"';
      throw new BivaneError("invalid_request", message);
    }
    this.isHocuspocus = path.startsWith("/hocuspocus");
    connector.editors.add(this);
    this.followClient(path).then(
      (status) => this.finish(status),
      () => this.finish(ABNORMAL_CLOSE),
    );
  }

  /** Hocuspocus adds one listener for each type. */
  addEventListener(type: string, listener: unknown): void {
    Reflect.set(this, `on${type}`, listener);
  }

  removeEventListener(type: string): void {
    this.addEventListener(type, null);
  }

  /** This class sees no acks, so any recent update may be pending while there is no node. */
  hasPendingEdits(): boolean {
    return !(this.socket && this.hasSocketOpened) && !this.isYielding;
  }

  /** Drops `data` between two nodes. */
  send(data: Uint8Array<ArrayBuffer>): void {
    const isOpen = this.socket?.readyState === this.OPEN;
    if (isOpen) this.socket!.send(data);
    if (!this.recordUpdate(data)) return;
    if (isOpen) return this.connector.connection?.liveness!.checkAfterSend();
    this.isYielding = false;
    this.connector.expediteReconnect();
  }

  close(): void {
    this.finish({ code: 1000, reason: "" });
  }

  /** Reports whether the message `data` may carry an update. */
  private recordUpdate(data: Uint8Array): boolean {
    const isUpdate = this.isHocuspocus || data[0] === SYNC_MESSAGE_TYPE;
    if (isUpdate) this.connector.connection?.recordEdit();
    return isUpdate;
  }

  private finish(status: CloseStatus): void {
    if (this.readyState === this.CLOSED) return;
    this.readyState = this.CLOSED;
    clearTimeout(this.gapTimer);
    this.connector.editors.delete(this);
    this.controller.abort();
    this.detachSocket();
    queueMicrotask(() => this.onclose?.(status));
  }

  /** Resolves when a node that the client stays with has closed the socket. */
  private async followClient(path: string): Promise<CloseStatus> {
    for (let timeoutMs = FIRST_HANDSHAKE_TIMEOUT_MS; ;) {
      const connection = await this.waitForNode();
      const status = await this.useNode(connection, path, timeoutMs);
      this.detachSocket();
      if (status === "timeout") {
        timeoutMs *= 2;
        continue;
      }
      // After this close, the provider reconnects with its current token.
      if (status?.code === TOKEN_REFUSAL_CODE && this.mayHaveStaleToken) return ABNORMAL_CLOSE;
      if (status && isRefusal(status)) return status;
      const yieldMs = this.hasSocketOpened ? connection.getYieldMs() : 0;
      this.isYielding = yieldMs > 0;
      if (this.readyState === this.OPEN) {
        const gapMs = MAX_GAP_MS + yieldMs;
        this.gapTimer ??= setTimeout(() => this.finish(status ?? ABNORMAL_CLOSE), gapMs);
      }
      // A site that is cut off from only this document still answers the client's pings.
      if (status?.reason.startsWith("site_isolated:"))
        connection.close(createRetryableError("site_isolated", status.reason));
      // The client's own connection may be about to end for the same reason.
      await raceAbort(connection.measureRtt(), this.controller.signal);
      if (!status || connection.closeReason) continue;
      // A node that is full keeps the connections that it has, so the client would never leave it.
      const message = `${connection.url} has refused the socket of a provider`;
      if (!this.hasSocketOpened)
        connection.onRefusal?.(createRetryableError("overloaded", message));
      return status;
    }
  }

  /** Waits for the end of a first search, because an editor at a distant seed would pull its document there. */
  private async waitForNode(): Promise<Connection> {
    const { connector, controller } = this;
    for (;;) {
      if (!this.isYielding) connector.expediteReconnect();
      const connection = await connector.waitConnected(controller.signal, !this.isYielding);
      controller.signal.throwIfAborted();
      if (!connector.locator?.isDistantSeed(connection)) return connection;
      await sleep(SEARCH_POLL_INTERVAL_MS, controller.signal);
    }
  }

  /** Resolves with the status of the socket's close, or with undefined if the client leaves the node first. */
  private useNode(
    connection: Connection,
    path: string,
    timeoutMs: number,
  ): Promise<CloseStatus | "timeout" | undefined> {
    const socket = createWebSocket(connection.url.replace(/^http/, "ws") + path, this.protocols);
    this.socket = socket;
    this.hasSocketOpened = false;
    this.mayHaveStaleToken = performance.now() - this.createdAt > MAX_GAP_MS;
    socket.binaryType = "arraybuffer";
    socket.onerror = () => {}; // A close follows.
    socket.onmessage = (event) => {
      this.mayHaveStaleToken = false;
      this.recordUpdate(new Uint8Array(event.data as ArrayBuffer));
      this.onmessage?.(event);
    };
    socket.onopen = (event) => {
      clearTimeout(this.handshakeTimer);
      clearTimeout(this.gapTimer);
      this.gapTimer = undefined;
      this.readyState = this.OPEN;
      this.hasSocketOpened = true;
      this.onopen?.(event);
    };
    const closed = new Promise<CloseStatus | "timeout">((resolve) => {
      socket.onclose = resolve;
      const networkMs = HANDSHAKE_ROUND_TRIPS * connection.liveness!.rttMs;
      this.handshakeTimer = setTimeout(() => resolve("timeout"), timeoutMs + networkMs);
    });
    const { signal } = this.controller;
    return raceAbort(raceAbort(closed, connection.signal), signal).catch(
      () => void signal.throwIfAborted(),
    );
  }

  private detachSocket(): void {
    const { socket } = this;
    if (!socket) return;
    this.socket = undefined;
    clearTimeout(this.handshakeTimer);
    socket.onopen = socket.onmessage = socket.onclose = null;
    socket.close();
  }
}
