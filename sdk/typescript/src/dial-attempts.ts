import { checkReachability } from "#platform";
import { Connection } from "./connection.ts";
import { finishHandshake } from "./dialer.ts";
import type { SiteRanking } from "./sites.ts";

/** An attempt is slow after this many round trips. */
export const HANDSHAKE_ROUND_TRIPS = 5;
/** Later attempts call checkReachability first, except one in each interval, in case only that is blocked. */
const UNCHECKED_ATTEMPT_COUNT = 4;
const UNCHECKED_ATTEMPT_INTERVAL_MS = 30_000;

/** Opens the WebSockets of one DialRace, in a way that a browser neither delays nor queues. */
export class DialAttempts {
  /** The open connections, and for each the time until which its handshake is known not to be overdue. */
  readonly connections = new Map<Connection, number>();
  private readonly startedAt = performance.now();
  private uncheckedCount = 0;

  /** `firstCount` attempts start together. */
  constructor(
    private readonly ranking: SiteRanking,
    private readonly firstCount: number,
    private readonly signal: AbortSignal,
  ) {}

  async dialNode(url: string, timeoutMs: number): Promise<Connection> {
    const { ranking, signal, connections } = this;
    const startedAt = performance.now();
    const listEarlier = () => [...connections].filter(([connection]) => connection.url === url);
    if (checkReachability && (listEarlier().length > 0 || !this.takeUncheckedAttempt())) {
      await checkReachability(url, timeoutMs, signal);
      // A browser would queue the new attempt behind an earlier one.
      for (const [earlier, overdueAt] of listEarlier()) {
        if (earlier.liveness ?? performance.now() < overdueAt)
          return finishHandshake(earlier, ranking, signal);
        earlier.close();
      }
    }
    signal.throwIfAborted();
    const connection = new Connection(url, timeoutMs, ranking.buildQuery(false));
    // The check has taken at least one round trip.
    const now = performance.now();
    connections.set(connection, now + HANDSHAKE_ROUND_TRIPS * (now - startedAt));
    void connection.closed.promise.then(() => connections.delete(connection));
    return finishHandshake(connection, ranking, signal);
  }

  private takeUncheckedAttempt(): boolean {
    const intervalCount = (performance.now() - this.startedAt) / UNCHECKED_ATTEMPT_INTERVAL_MS;
    const maxCount = Math.max(UNCHECKED_ATTEMPT_COUNT, this.firstCount) + Math.floor(intervalCount);
    if (this.uncheckedCount === maxCount) return false;
    this.uncheckedCount++;
    return true;
  }
}
