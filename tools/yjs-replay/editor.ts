/** An unmodified y-websocket client. */
import WebSocket from "ws";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";

const WAIT_TIMEOUT_MS = 60_000;

export interface EditorOptions {
  /** Default: that of the newest release. */
  Provider?: typeof WebsocketProvider;
  /** Default: that of the package ws. */
  Socket?: new (url: string, protocols?: string[]) => WebSocket;
  gc?: boolean;
  params?: Record<string, string>;
  resyncInterval?: number;
}

export class Editor {
  readonly doc: Y.Doc;
  readonly text: Y.Text;
  readonly provider: WebsocketProvider;
  readonly closeEvents: { code?: number; reason?: string; time: number }[] = [];
  receivedBytes = 0;
  largestMessageBytes = 0;

  /** Connects to the node with the HTTP base URL `clientUrl`. */
  constructor(clientUrl: string, documentId: string, options: EditorOptions = {}) {
    const { Provider = WebsocketProvider, Socket = WebSocket, gc, ...providerOptions } = options;
    this.doc = new Y.Doc({ gc });
    this.text = this.doc.getText();
    const serverUrl = `${clientUrl.replace("http", "ws")}/yjs`;
    this.provider = new Provider(serverUrl, encodeURIComponent(documentId), this.doc, {
      ...providerOptions,
      WebSocketPolyfill: Socket as unknown as typeof globalThis.WebSocket,
      // Editors of one process would otherwise synchronise without the server.
      disableBc: true,
    });
    this.provider.on("connection-close", (event) => {
      this.closeEvents.push({ code: event?.code, reason: event?.reason, time: performance.now() });
    });
    this.provider.on("status", ({ status }) => {
      if (status !== "connected") return;
      const socket = this.provider.ws!;
      socket.addEventListener("message", ({ data }: MessageEvent<ArrayBuffer>) => {
        if (this.provider.ws !== socket) return;
        this.receivedBytes += data.byteLength;
        this.largestMessageBytes = Math.max(this.largestMessageBytes, data.byteLength);
      });
    });
  }

  /** Resolves when the provider reports `synced`. */
  waitForSync(): Promise<void> {
    return this.waitUntil("the editor is synced", () => this.provider.synced);
  }

  /** Resolves when `condition` holds. It is checked after each update and sync. */
  async waitUntil(description: string, condition: () => boolean): Promise<void> {
    if (condition()) return;
    await new Promise<void>((resolve, reject) => {
      const fail = () => reject(new Error(`timeout while waiting until ${description}`));
      const timer = setTimeout(fail, WAIT_TIMEOUT_MS);
      const checkCondition = () => {
        if (!condition()) return;
        clearTimeout(timer);
        this.doc.off("afterAllTransactions", checkCondition);
        this.provider.off("sync", checkCondition);
        resolve();
      };
      this.doc.on("afterAllTransactions", checkCondition);
      this.provider.on("sync", checkCondition);
    });
  }

  /** Disconnects and stops all timers. */
  destroy(): void {
    this.provider.destroy();
    this.doc.destroy();
  }
}
