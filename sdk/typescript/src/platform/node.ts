import { setMaxListeners } from "node:events";
import { WebSocket as NodeWebSocket } from "ws";
import type { ReachabilityCheck } from "../dialer.ts";
import type { EditStore } from "../edit-store.ts";
import { MAX_DOCUMENT_BYTES } from "../validation.ts";

/** A silent node delays the exit of the process by at most this long. */
const CLOSE_TIMEOUT_MS = 500;

/** Opens a WebSocket to `url`. Node 20 has no WebSocket class of its own. */
export function createWebSocket(url: string, subprotocols: string | string[]): WebSocket {
  const options = {
    // One message may hold a snapshot of the largest document.
    maxPayload: 2 * MAX_DOCUMENT_BYTES,
    perMessageDeflate: false,
    closeTimeout: CLOSE_TIMEOUT_MS,
  };
  return new NodeWebSocket(url, subprotocols, options) as unknown as WebSocket;
}

/** Returns the default of ClientOptions.store. */
export function createDefaultStore(): EditStore | null {
  return null;
}

/** Node neither delays nor queues WebSockets, so it needs no check before one. */
export const checkReachability: ReachabilityCheck = undefined;

/** Returns a controller for a signal that many operations share. Node 20 would warn above ten. */
export function createSharedAbortController(): AbortController {
  const controller = new AbortController();
  setMaxListeners(Infinity, controller.signal);
  return controller;
}
