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
