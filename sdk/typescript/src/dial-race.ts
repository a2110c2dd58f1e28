import { checkReachability } from "#platform";
import { Deferred, raceAbort, sleep } from "./async.ts";
import { Backoff } from "./backoff.ts";
import { Connection } from "./connection.ts";
import { finishHandshake } from "./dialer.ts";
import { BivaneError } from "./errors.ts";
import type { DialPlan, Preference, SiteRanking } from "./sites.ts";

const HEDGE_DELAY_MS = 200;
const HEDGE_DELAY_FACTOR = 1.5;
const MAX_HEDGE_DELAY_MS = 3000;
/** It doubles after each pass over the nodes that reaches it. */
const DIAL_TIMEOUT_MS = 5000;
const MAX_DIAL_TIMEOUT_MS = 20_000;
/** An attempt is slow after this many round trips. */
const HANDSHAKE_ROUND_TRIPS = 5;

/** By this much must another site answer earlier than the preferred one. */
const PREFERENCE_GRACE_MS = 50;
/** Attempts that start within this time meet the same network. */
const MAX_SIMULTANEOUS_GAP_MS = 5;
/**
 * While no node answers, the preferred site gets a new attempt at this interval, because one that began
 * during an outage of the client's network may never finish.
 */
const RETRY_INTERVAL_MS = 300;
const FIRST_RETRY_INTERVAL_MS = 450;
const IDLE_RETRY_INTERVAL_MS = 3000;
const RETRY_TIMEOUT_MS = 1500;
/** Bounds the quick retries before the first connection, when a busy node is the likelier cause. */
const MAX_FIRST_RETRY_COUNT = 3;
/** Bounds the concurrent retries of a process whose many clients wait for one slow node. */
let retryBudget = 64;

/** Later attempts call checkReachability first, except one in each interval, in case only that is blocked. */
const UNCHECKED_ATTEMPT_COUNT = 4;
const UNCHECKED_ATTEMPT_INTERVAL_MS = 30_000;

/** The client that a DialRace works for. */
export interface DialListener {
  /** An edit or a request waits for the connection. */
  isUrgent(): boolean;
  /** Every node has failed once more. */
  handleDialFailure(error: Error): void;
}

/**
 * Dials nodes until one sends Hello. One more attempt starts after each failure, and after delays
 * that grow, so that slow handshakes under overload do not cause many more handshakes.
 */
export class DialRace {
  private readonly controller = new AbortController();
  private readonly signal = this.controller.signal;
  private readonly winner = new Deferred<Connection>();
  private readonly attempts = new Set<Connection>();
  private readonly startedAt = performance.now();
  private uncheckedCount = 0;
  /** The last attempt at the preferred site. */
  private preferred = { dialedAt: -Infinity, failed: new Deferred() };
  /** The preferred site has refused an attempt, which shows that the network works. */
  private hasPreferredAnswered = false;

  constructor(
    private readonly ranking: SiteRanking,
    private readonly plan: DialPlan,
    private readonly listener?: DialListener,
  ) {}

  /** Returns the winner, and closes all other attempts. Rejects only if `signal` aborts. */
  async run(signal: AbortSignal): Promise<Connection> {
    signal.throwIfAborted();
    this.runPasses().catch(() => {});
    if (this.plan.preference) this.retryPreferredSite(this.plan.preference).catch(() => {});
    try {
      const connection = await raceAbort(this.winner.promise, signal);
      this.attempts.delete(connection);
      return connection;
    } finally {
      this.controller.abort();
      for (const connection of this.attempts) connection.close();
    }
  }

  private async runPasses(): Promise<never> {
    const backoff = new Backoff();
    for (let timeoutMs = DIAL_TIMEOUT_MS; ;) {
      const deadline = performance.now() + timeoutMs;
      const urls = this.ranking.listUrls().filter((url) => !this.ranking.isOverloaded(url));
      if (urls.length > 0) {
        const error = await this.runPass(urls, timeoutMs);
        this.listener?.handleDialFailure(error);
      }
      if (performance.now() >= deadline) timeoutMs = Math.min(2 * timeoutMs, MAX_DIAL_TIMEOUT_MS);
      await sleep(backoff.takeDelayMs(), this.signal);
    }
  }

  /** Resolves with the last error once every one of `urls` has failed. */
  private async runPass(urls: string[], timeoutMs: number): Promise<Error> {
    const remainingUrls = [...urls];
    const lastError = new Deferred<Error>();
    let failureCount = 0;
    const startAttempts = (count: number) => {
      for (const url of remainingUrls.splice(0, count)) {
        this.runAttempt(url, timeoutMs).catch((error: Error) => {
          if (++failureCount === urls.length) lastError.resolve(error);
          startAttempts(1);
        });
      }
    };
    let timer: ReturnType<typeof setTimeout> | undefined;
    const scheduleHedge = (delayMs: number) => {
      timer = setTimeout(() => {
        startAttempts(1);
        scheduleHedge(Math.min(HEDGE_DELAY_FACTOR * delayMs, MAX_HEDGE_DELAY_MS));
      }, delayMs);
    };
    // A site that is isolated from one document still sends Hello, and would win by its distance.
    const healthyCount = urls.filter((url) => !this.ranking.hasFailed(url)).length;
    const isPreferredFirst = this.moveFirstUrl(remainingUrls);
    startAttempts(
      Math.min(this.plan.firstCount, Number(isPreferredFirst) + healthyCount || Infinity),
    );
    scheduleHedge(Math.max(HEDGE_DELAY_MS, HANDSHAKE_ROUND_TRIPS * (this.plan.firstRttMs ?? 0)));
    return raceAbort(lastError.promise, this.signal).finally(() => clearTimeout(timer));
  }

  /** Makes `urls` start with a node of the site that the client was connected to, if there is one. */
  private moveFirstUrl(urls: string[]): boolean {
    const { site, urls: siteUrls = [] } = this.plan.preference ?? {};
    const index = urls.findIndex((url) => siteUrls.includes(url));
    if (!site || index < 0) return false;
    urls.unshift(...urls.splice(index, 1));
    return true;
  }

  private async runAttempt(url: string, timeoutMs: number): Promise<void> {
    const { preference } = this.plan;
    if (preference?.urls.includes(url)) return this.dialPreferredNode(url, timeoutMs);
    const startedAt = performance.now();
    const connection = await this.dialNode(url, timeoutMs);
    if (preference?.site && preference.site !== connection.hello.site) {
      await this.waitForPreferredSite(preference, startedAt);
    }
    this.winner.resolve(connection);
  }

  /** Gives the preferred site the same chance as the attempt that began at `startedAt` and has succeeded. */
  private async waitForPreferredSite(preference: Preference, startedAt: number): Promise<void> {
    // The factor allows for checkReachability.
    const timeoutMs = 2 * (performance.now() - startedAt) + PREFERENCE_GRACE_MS;
    const lagMs = this.preferred.dialedAt - startedAt;
    let attemptCount = preference.extraAttemptCount;
    if (lagMs < -MAX_SIMULTANEOUS_GAP_MS) {
      attemptCount++;
    } else {
      const extraMs = lagMs > MAX_SIMULTANEOUS_GAP_MS ? timeoutMs / 2 : 0;
      const elapsed = sleep(lagMs + extraMs + PREFERENCE_GRACE_MS, this.signal);
      await Promise.race([elapsed, this.preferred.failed.promise]);
    }
    while (attemptCount-- > 0) {
      const attempt = this.dialPreferredSite(preference, timeoutMs);
      await Promise.race([attempt, sleep(timeoutMs, this.signal)]);
    }
  }

  private async retryPreferredSite(preference: Preference): Promise<void> {
    const intervalMs = preference.site
      ? RETRY_INTERVAL_MS * (1 + Math.random() / 4)
      : FIRST_RETRY_INTERVAL_MS;
    for (let count = 0; ;) {
      const getIdleMs = () => performance.now() - this.preferred.dialedAt;
      await sleep(Math.ceil(Math.max(intervalMs / 8, intervalMs - getIdleMs() + 1)), this.signal);
      if (this.hasPreferredAnswered) return;
      const isUrgent =
        count < MAX_FIRST_RETRY_COUNT || (preference.site && this.listener?.isUrgent());
      if (getIdleMs() < (isUrgent ? intervalMs : IDLE_RETRY_INTERVAL_MS)) continue;
      if (retryBudget === 0) continue;
      count++;
      retryBudget--;
      void this.dialPreferredSite(preference, RETRY_TIMEOUT_MS).then(() => retryBudget++);
    }
  }

  private dialPreferredSite({ urls }: Preference, timeoutMs: number): Promise<void> {
    const url = urls[Math.floor(Math.random() * urls.length)]!;
    return this.dialPreferredNode(url, timeoutMs).catch(() => {});
  }

  private async dialPreferredNode(url: string, timeoutMs: number): Promise<void> {
    const { failed } = (this.preferred = { dialedAt: performance.now(), failed: new Deferred() });
    try {
      this.winner.resolve(await this.dialNode(url, timeoutMs));
      this.controller.abort();
    } catch (error) {
      this.hasPreferredAnswered ||= error instanceof BivaneError && error.retryAfterMs > 0;
      failed.resolve();
      throw error;
    }
  }

  private async dialNode(url: string, timeoutMs: number): Promise<Connection> {
    this.signal.throwIfAborted();
    const earlier = [...this.attempts].filter((attempt) => attempt.url === url);
    const elapsedIntervals = (performance.now() - this.startedAt) / UNCHECKED_ATTEMPT_INTERVAL_MS;
    const maxUncheckedCount =
      Math.max(UNCHECKED_ATTEMPT_COUNT, this.plan.firstCount) + elapsedIntervals;
    if (earlier.length === 0 && this.uncheckedCount + 1 <= maxUncheckedCount) {
      this.uncheckedCount++;
    } else if (checkReachability) {
      await checkReachability(url, timeoutMs, this.signal);
      this.signal.throwIfAborted();
      // A later request has overtaken these attempts, and a browser would queue the new one behind them.
      for (const attempt of earlier) attempt.close();
    }
    const connection = new Connection(url, timeoutMs, this.ranking.buildQuery(false));
    this.attempts.add(connection);
    void connection.closed.promise.then(() => this.attempts.delete(connection));
    return finishHandshake(connection, this.ranking, this.signal);
  }
}
