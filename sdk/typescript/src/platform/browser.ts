import { runWithSignals } from "../async.ts";
import type { ReachabilityCheck } from "../dialer.ts";
import type { EditStore } from "../edit-store.ts";
import { createRetryableError } from "../errors.ts";
import { IndexedDbEditStore } from "../indexeddb-store.ts";

/** Opens a WebSocket to `url`. */
export function createWebSocket(url: string, subprotocols: string | string[]): WebSocket {
  return new WebSocket(url, subprotocols);
}

/** Returns the default of ClientOptions.store. */
export function createDefaultStore(): EditStore | null {
  return new IndexedDbEditStore();
}

/**
 * Resolves if the node at `url` answers an HTTP request. After many failed WebSockets, Chromium delays
 * each new one by up to 5 s, so the attempts during an outage must not be WebSockets.
 */
export const checkReachability: ReachabilityCheck = async (url, timeoutMs, signal) => {
  const sendRequest = (signal: AbortSignal) =>
    fetch(`${url}/v1/sites`, { method: "HEAD", cache: "no-store", signal });
  await runWithSignals([signal, AbortSignal.timeout(Math.ceil(timeoutMs))], sendRequest).catch(
    (cause: unknown) => {
      throw createRetryableError(
        "connection_lost",
        `connection to ${url} failed: ${String(cause)}`,
      );
    },
  );
};

/** Returns a controller for a signal that many operations share. */
export function createSharedAbortController(): AbortController {
  return new AbortController();
}
