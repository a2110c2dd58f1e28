import { createWebSocket } from "#platform";
import { raceAbort, sleep } from "./async.ts";
import type { Connection } from "./connection.ts";
import type { Connector } from "./connector.ts";
import { BivaneError } from "./errors.ts";

const YJS_PATH = "/yjs/";
/** The first byte of the messages that carry updates. */
const SYNC_MESSAGE_TYPE = 0;
/** After this long without a node, an open socket reports a close, so that the provider shows its real status. */
const MAX_GAP_MS = 1000;
const SEARCH_POLL_INTERVAL_MS = 10;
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
 * The part of WebSocket that y-websocket uses, connected to whichever node a Connector uses. After a change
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

  private socket?: WebSocket;
  private gapTimer?: ReturnType<typeof setTimeout>;
  private readonly controller = new AbortController();

  /** Of `url`, only the part from "/yjs/" on counts. */
  constructor(
    private readonly connector: Connector,
    readonly url: string,
    private readonly protocols: string | string[] = [],
  ) {
    const pathIndex = url.indexOf(YJS_PATH, url.indexOf("//") + 2);
    if (pathIndex < 0) {
      const message = 'the serverUrl of a WebsocketProvider must end with "/yjs"';
      throw new BivaneError("invalid_request", message);
    }
    connector.editors.add(this);
    this.followClient(url.slice(pathIndex)).then(
      (status) => this.finish(status),
      () => this.finish(ABNORMAL_CLOSE),
    );
  }

  /** The protocol has no acks, so any update may be pending while there is no node. */
  hasPendingEdits(): boolean {
    return this.readyState === this.CONNECTING;
  }

  /** Drops `data` between two nodes. */
  send(data: Uint8Array<ArrayBuffer>): void {
    if (this.readyState !== this.OPEN) return;
    this.socket!.send(data);
    if (data[0] === SYNC_MESSAGE_TYPE) this.connector.connection?.liveness!.checkAfterSend();
  }

  close(): void {
    this.finish({ code: 1000, reason: "" });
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
    for (;;) {
      const connection = await this.waitForNode();
      const status = await this.useNode(connection, path);
      this.detachSocket();
      if (status && isRefusal(status)) return status;
      if (this.readyState === this.OPEN) {
        this.readyState = this.CONNECTING;
        this.gapTimer = setTimeout(() => this.finish(status ?? ABNORMAL_CLOSE), MAX_GAP_MS);
      }
      // The client's own connection may be about to end for the same reason.
      await raceAbort(connection.measureRtt(), this.controller.signal);
      if (status && !connection.closeReason) return status;
    }
  }

  /** Waits for the end of a first search, because an editor at a distant seed would pull its document there. */
  private async waitForNode(): Promise<Connection> {
    const { connector, controller } = this;
    for (;;) {
      connector.expediteReconnect();
      const connection = await connector.waitConnected(controller.signal);
      controller.signal.throwIfAborted();
      if (!connector.locator?.isDistantSeed(connection)) return connection;
      await sleep(SEARCH_POLL_INTERVAL_MS, controller.signal);
    }
  }

  /** Resolves with the status of the socket's close, or with undefined if the client leaves the node first. */
  private useNode(connection: Connection, path: string): Promise<CloseStatus | undefined> {
    const socket = createWebSocket(connection.url.replace(/^http/, "ws") + path, this.protocols);
    this.socket = socket;
    socket.binaryType = "arraybuffer";
    socket.onerror = () => {}; // A close follows.
    socket.onmessage = (event) => this.onmessage?.(event);
    socket.onopen = (event) => {
      clearTimeout(this.gapTimer);
      this.readyState = this.OPEN;
      this.onopen?.(event);
    };
    const closed = new Promise<CloseStatus>((resolve) => (socket.onclose = resolve));
    const { signal } = this.controller;
    return raceAbort(raceAbort(closed, connection.signal), signal).catch(
      () => void signal.throwIfAborted(),
    );
  }

  private detachSocket(): void {
    const { socket } = this;
    if (!socket) return;
    this.socket = undefined;
    socket.onopen = socket.onmessage = socket.onclose = null;
    socket.close();
  }
}
