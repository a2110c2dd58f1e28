const INITIAL_LIMIT_MS = 100;
const MAX_LIMIT_MS = 3000;
/** A spread delay is at least this fraction of its interval. */
export const MIN_DELAY_FRACTION = 1 / 8;

/** Returns a random delay from `minimumMs` to twice that. */
export function addJitter(minimumMs: number): number {
  return minimumMs * (1 + Math.random());
}

/** Spreads the clients that return to a site, and the moves that they cause, over `intervalMs`. */
export function drawSpreadDelayMs(intervalMs: number): number {
  return intervalMs * (MIN_DELAY_FRACTION + (1 - MIN_DELAY_FRACTION) * Math.random());
}

/** Exponential backoff with jitter, so that the clients of a failed site do not retry together. */
export class Backoff {
  private limitMs = INITIAL_LIMIT_MS;

  /** Returns the next delay, which is at least `minimumMs`. */
  takeDelayMs(minimumMs = 0): number {
    const delayMs = addJitter(Math.max(minimumMs, this.limitMs / 2));
    this.limitMs = Math.min(2 * this.limitMs, MAX_LIMIT_MS);
    return delayMs;
  }

  reset(): void {
    this.limitMs = INITIAL_LIMIT_MS;
  }
}
