/** The events of the page or worker that the library runs in. Node has none of them. */

const getDocument = () => globalThis.document as Document | undefined;

export function isPageHidden(): boolean {
  return getDocument()?.visibilityState === "hidden";
}

/** Calls `listener` when the page is hidden or shown, until `signal` aborts. */
export function watchVisibility(listener: () => void, signal: AbortSignal): void {
  getDocument()?.addEventListener("visibilitychange", listener, { signal });
}

/** Calls `listener` when the network may have changed, until `signal` aborts. A page is shown after a sleep. */
export function watchNetwork(listener: () => void, signal: AbortSignal): void {
  (globalThis as Partial<EventTarget>).addEventListener?.("online", listener, { signal });
  watchVisibility(() => isPageHidden() || listener(), signal);
}

let isUnloading = false;

/** Called at "pagehide", also if an earlier listener of that same event has added them. */
export const unloadListeners = new Set<() => void>();

function recordTransition({ type }: Event): void {
  isUnloading = type === "pagehide";
  if (isUnloading) for (const listener of unloadListeners) listener();
}

/** Starts the tracking that isPageUnloading and unloadListeners need. A repeated call has no effect. */
export function watchUnloading(): void {
  for (const type of ["pagehide", "pageshow"]) addEventListener(type, recordTransition);
}

/** Reports whether "pagehide" has fired, after which the page may run no further task. */
export function isPageUnloading(): boolean {
  return isUnloading;
}
