/** A promise with the functions that settle it. An unobserved rejection is not reported. */
export class Deferred<T = void> {
  resolve!: (value: T) => void;
  reject!: (reason: unknown) => void;
  readonly promise = new Promise<T>((resolve, reject) => {
    this.resolve = resolve;
    this.reject = reject;
  });

  constructor() {
    this.promise.catch(() => {});
  }
}

/** Settles like `promise`, unless `signal` aborts first. */
export async function raceAbort<T>(promise: Promise<T>, signal: AbortSignal): Promise<T> {
  const aborted = new Deferred<never>();
  const handleAbort = () => aborted.reject(signal.reason);
  if (signal.aborted) handleAbort();
  signal.addEventListener("abort", handleAbort);
  try {
    return await Promise.race([aborted.promise, promise]);
  } finally {
    signal.removeEventListener("abort", handleAbort);
  }
}

/** Runs `task` with a signal that aborts with any of `signals`, or after the task. AbortSignal.any needs Safari 17.4. */
export async function runWithSignals<T>(
  signals: AbortSignal[],
  task: (signal: AbortSignal) => Promise<T>,
): Promise<T> {
  const controller = new AbortController();
  for (const signal of signals) {
    const handleAbort = () => controller.abort(signal.reason);
    if (signal.aborted) handleAbort();
    signal.addEventListener("abort", handleAbort, { signal: controller.signal });
  }
  try {
    return await task(controller.signal);
  } finally {
    controller.abort();
  }
}

/** Resolves after `durationMs`, or rejects when one of `signals` aborts. */
export async function sleep(durationMs: number, ...signals: AbortSignal[]): Promise<void> {
  const elapsed = new Deferred();
  const timer = setTimeout(elapsed.resolve, durationMs);
  try {
    await signals.reduce(raceAbort<void>, elapsed.promise);
  } finally {
    clearTimeout(timer);
  }
}

/** Returns a function that schedules `task` as a microtask, unless it is already scheduled. */
export function coalesceCalls(task: () => void): () => void {
  let isScheduled = false;
  return () => {
    if (isScheduled) return;
    isScheduled = true;
    queueMicrotask(() => {
      isScheduled = false;
      task();
    });
  };
}
