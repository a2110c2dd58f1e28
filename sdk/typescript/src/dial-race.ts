import { createSharedAbortController } from "#platform";
import { Deferred, raceAbort, sleep } from "./async.ts";
import { Backoff } from "./backoff.ts";
import type { Connection } from "./connection.ts";
import { DialAttempts, HANDSHAKE_ROUND_TRIPS } from "./dial-attempts.ts";
import { BivaneError } from "./errors.ts";
import type { DialPlan, Preference, SiteRanking } from "./sites.ts";

const HEDGE_DELAY_MS = 200;
const HEDGE_DELAY_FACTOR = 1.5;
const MAX_HEDGE_DELAY_MS = 3000;
/** It doubles after each pass over the nodes that reaches it. */
const DIAL_TIMEOUT_MS = 5000;
const MAX_DIAL_TIMEOUT_MS = 20_000;

/** By this much must another site answer earlier than the preferred one. */
const PREFERENCE_GRACE_MS = 50;
/** Replaces that with Preference.isRefusalExpected. */
const RESET_GRACE_MS = 400;
/** Attempts that start within this time meet the same network. */
const MAX_SIMULTANEOUS_GAP_MS = 5;
/**
 * While no node answers, the preferred site gets a new attempt at this interval, because one that began
 * during an outage of the client's network may never finish.
 */
const RETRY_INTERVAL_MS = 300;
/**
 * Before the first connection, the attempts start once a handshake with the most distant site would have
 * finished. They get past a load balancer's choice of a node that hangs.
 */
const MAX_HANDSHAKE_MS = 1280;
const FIRST_RETRY_INTERVAL_MS = 150;
const IDLE_RETRY_INTERVAL_MS = 3000;
const RETRY_TIMEOUT_MS = 1500;
/** Bounds the quick retries before the first connection, when a busy node is the likelier cause. */
const MAX_FIRST_RETRY_COUNT = 4;
/** Bounds the concurrent retries of a process whose many clients wait for one slow node. */
let retryBudget = 64;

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
  private readonly controller = createSharedAbortController();
  private readonly signal = this.controller.signal;
  private readonly winner = new Deferred<Connection>();
  private readonly attempts: DialAttempts;
  /** The last attempt at the preferred site. */
  private preferred = { dialedAt: -Infinity, failed: new Deferred() };
  /** The preferred site has refused an attempt, which shows that the network works. */
  private hasPreferredAnswered = false;
  private hedgesFrom = -Infinity;

  constructor(
    private readonly ranking: SiteRanking,
    private readonly plan: DialPlan,
    private readonly listener?: DialListener,
  ) {
    this.attempts = new DialAttempts(ranking, plan.firstCount, this.signal);
  }

  /** Returns the winner, and closes all other attempts. Rejects only if `signal` aborts. */
  async run(signal: AbortSignal): Promise<Connection> {
    signal.throwIfAborted();
    this.startDials().catch(() => {});
    try {
      const connection = await raceAbort(this.winner.promise, signal);
      this.attempts.connections.delete(connection);
      return connection;
    } finally {
      this.controller.abort();
      for (const connection of this.attempts.connections.keys()) connection.close();
    }
  }

  private async startDials(): Promise<void> {
    const { preference, standbyAnswer } = this.plan;
    if (standbyAnswer) {
      if (preference) void this.dialPreferredSite(preference, DIAL_TIMEOUT_MS);
      await raceAbort(standbyAnswer, this.signal);
    }
    this.hedgesFrom = performance.now() + (this.plan.hedgeHoldMs ?? 0);
    await Promise.all([this.runPasses(), preference && this.retryPreferredSite(preference)]);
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
        if (performance.now() < this.hedgesFrom && !this.listener?.isUrgent())
          return scheduleHedge(delayMs);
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
    const connection = await this.attempts.dialNode(url, timeoutMs);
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
      const graceMs = preference.isRefusalExpected ? RESET_GRACE_MS : PREFERENCE_GRACE_MS;
      const elapsed = sleep(lagMs + extraMs + graceMs, this.signal);
      await Promise.race([elapsed, this.preferred.failed.promise]);
    }
    while (attemptCount-- > 0) {
      const attempt = this.dialPreferredSite(preference, timeoutMs);
      await Promise.race([attempt, sleep(timeoutMs, this.signal)]);
    }
  }

  private async retryPreferredSite(preference: Preference): Promise<void> {
    const { firstRttMs } = this.plan;
    if (!preference.site) {
      const expectedMs = firstRttMs ? HANDSHAKE_ROUND_TRIPS * firstRttMs : MAX_HANDSHAKE_MS;
      await sleep(Math.max(expectedMs, 2 * RETRY_INTERVAL_MS), this.signal);
    }
    const urgentIntervalMs = preference.site
      ? RETRY_INTERVAL_MS * (1 + Math.random() / 8)
      : FIRST_RETRY_INTERVAL_MS;
    const getIdleMs = () => performance.now() - this.preferred.dialedAt;
    for (let count = 0; ;) {
      await sleep(Math.max(urgentIntervalMs / 8, urgentIntervalMs - getIdleMs() + 2), this.signal);
      if (this.hasPreferredAnswered) return;
      const isUrgent =
        (count < MAX_FIRST_RETRY_COUNT && !this.plan.hedgeHoldMs) ||
        (preference.site && this.listener?.isUrgent());
      if (getIdleMs() < (isUrgent ? urgentIntervalMs : IDLE_RETRY_INTERVAL_MS) || retryBudget === 0)
        continue;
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
      this.winner.resolve(await this.attempts.dialNode(url, timeoutMs));
      this.controller.abort();
    } catch (error) {
      this.hasPreferredAnswered ||= error instanceof BivaneError && error.retryAfterMs > 0;
      failed.resolve();
      throw error;
    }
  }
}
