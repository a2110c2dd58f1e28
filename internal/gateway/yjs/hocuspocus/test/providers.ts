/** Creates real Hocuspocus providers that end with the current test. */
import * as version4 from "@hocuspocus/provider";
import * as version2 from "hocuspocus-provider-2";
import * as version3 from "hocuspocus-provider-3";
import { onTestFinished } from "vitest";
import WebSocket from "ws";
import * as Y from "yjs";

/** The tests use only what all versions have. */
export const LIBRARIES = { 2: version2, 3: version3, 4: version4 } as unknown as Record<
  Version,
  typeof version4
>;
export type Version = 2 | 3 | 4;
export type Provider = version4.HocuspocusProvider;
export type Socket = version4.HocuspocusProviderWebsocket;
type ProviderOptions = Partial<version4.CompleteHocuspocusProviderConfiguration>;

/** `ws` reports a close during the handshake as an error, which a browser does not throw. */
export class QuietWebSocket extends WebSocket {
  constructor(url: string) {
    super(url);
    this.on("error", () => {});
  }
}

/** Connects to the node or proxy at `baseUrl`, and reconnects after `delayMs`. */
export function createSocket(version: Version, baseUrl: string, delayMs = 50, query = ""): Socket {
  const socket = new LIBRARIES[version].HocuspocusProviderWebsocket({
    url: `${baseUrl.replace("http", "ws")}/hocuspocus${query}`,
    WebSocketPolyfill: QuietWebSocket,
    delay: delayMs,
    minDelay: delayMs,
    maxDelay: delayMs,
  });
  onTestFinished(() => socket.destroy());
  return socket;
}

export function createProvider(
  version: Version,
  websocketProvider: Socket,
  name: string,
  options: ProviderOptions = {},
): Provider {
  const provider = new LIBRARIES[version].HocuspocusProvider({
    websocketProvider,
    name,
    document: new Y.Doc(),
    // Version 2 would also sync through a BroadcastChannel.
    ...{ broadcast: false },
    ...options,
  });
  if (version > 2) provider.attach();
  onTestFinished(() => provider.destroy());
  return provider;
}

export function getText({ document }: Provider): Y.Text {
  return document.getText("text");
}

export function isSaved(provider: Provider): boolean {
  return provider.synced && provider.unsyncedChanges === 0;
}
