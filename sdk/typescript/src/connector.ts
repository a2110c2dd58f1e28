import { createSharedAbortController } from "#platform";
import { Deferred, raceAbort, runWithSignals, sleep } from "./async.ts";
import { addJitter, Backoff, drawSpreadDelayMs } from "./backoff.ts";
import type { Connection } from "./connection.ts";
import { DialRace } from "./dial-race.ts";
import { Locator } from "./discovery/locator.ts";
import { BivaneError, createRetryableError } from "./errors.ts";
import { waitForAlternativeSite, waitForNearerSite } from "./nearer-site.ts";
import { isPageHidden, watchNetwork } from "./page.ts";
import type { DialPlan, Site, SiteRanking } from "./sites.ts";
import { StandbyKeeper } from "./standby.ts";

/** A crowded node's client that awaits no answer hedges no dial for this part of Pong.reconnectSpreadMs, which leaves the farther sites to typists. */
const HEDGE_HOLD_FRACTION = 1 / 8;
/**
 * For this long to twice that after a crowded node has failed, a client that has had to leave its nearest site dials neither a
 * standby nor a site in between. Each would cost a handshake for all the crowd, and its return would then discard them.
 */
const CROWD_SETTLING_PERIOD_MS = 45_000;
/** The failure of a connection that has lasted this long adds no backoff. */
const STABLE_LIFETIME_MS = 2000;
/** This many connections in a row may fail younger than that before the backoff starts. */
const MAX_UNSTABLE_COUNT = 3;
/** How long an Open names the site that the client has left. */
const SUSPICION_LIFETIME_MS = 2000;
/** After this time a silent connection is closed, so that its sessions no longer count as synced. */
const MAX_SILENCE_MS = 18_000;
/**
 * A silence within this long of the previous one, times the current factor, doubles the factor. That is for a link
 * so slow that each connection ends before its answers have arrived, so one that has caught up resets it.
 */
const REPEATED_SILENCE_MS = 15_000;
const MAX_TIMEOUT_FACTOR = 256;

/** Receives the events of a Connector. */
export interface ConnectorListener {
  handleConnect(connection: Connection): void;
  handleDisconnect(error: BivaneError): void;
  handleDialFailure(error: Error): void;
}

/** Keeps one connection open, to the nearest site that works. */
export class Connector {
  connection?: Connection;
  /** The open sessions and y-websocket sockets. */
  readonly editors = new Set<{ hasPendingEdits(): boolean }>();
  /** Whether each is urgent. */
  private readonly waiters = new Map<Deferred, boolean>();
  locator?: Locator;
  keepsStandby = true;
  private raceController?: AbortController;
  private controller = new AbortController();
  private idleDelay?: AbortController;
  private closeReason?: BivaneError;
  private readonly closeController = createSharedAbortController();
  private lastFailure = { site: "", time: -Infinity };
  private lastSilenceTime = -Infinity;
  private crowdSettledAt = -Infinity;
  /** Repeated silence indicates a slow link, so it extends the timeout. */
  private timeoutFactor = 1;

  /** If `ranking` has no seeds, it stays offline until setSites. */
  constructor(
    private readonly ranking: SiteRanking,
    private readonly returnIntervalMs: number,
    private readonly listener: ConnectorListener,
  ) {
    if (ranking.seedUrls.length > 0) this.locator = new Locator(ranking, returnIntervalMs);
    this.restartLoop();
  }

  /** Aborts with the error "closed" when the connector closes. */
  get closeSignal(): AbortSignal {
    return this.closeController.signal;
  }

  /** Ends discovery, and reconnects to `sites`, which are nearest first. */
  setSites(sites: Site[]): void {
    this.locator = undefined;
    this.ranking.seedUrls = [];
    this.ranking.sites = sites;
    this.restartLoop();
  }

  /** Resolves with an open connection. Rejects when `signal` aborts or the connector closes. */
  async waitConnected(signal: AbortSignal, isUrgent = true): Promise<Connection> {
    for (;;) {
      this.throwIfClosed();
      if (this.connection && !this.connection.closeReason) return this.connection;
      const waiter = new Deferred();
      this.waiters.set(waiter, isUrgent);
      await raceAbort(waiter.promise, signal).finally(() => this.waiters.delete(waiter));
    }
  }

  /** Ends the reconnect delay of an idle client, because something now waits for a connection. */
  expediteReconnect(): void {
    this.idleDelay?.abort();
    this.idleDelay = undefined;
  }

  /** Checks the connection and the client's location, and restarts any attempts to connect. */
  handleNetworkChange(): void {
    this.lastSilenceTime = -Infinity;
    this.expediteReconnect();
    this.raceController?.abort();
    if (this.locator) this.locator.hasNetworkChanged = true;
    if (!this.connection || this.connection.closeReason) return;
    this.connection.liveness!.extendTimeout(1, 0);
    this.connection.liveness!.checkConnection();
    this.connection.onNetworkChange?.();
  }

  /** Returns the site that the client has just left because it failed, or "". */
  getSuspectedSite(): string {
    return performance.now() - this.lastFailure.time < SUSPICION_LIFETIME_MS
      ? this.lastFailure.site
      : "";
  }

  throwIfClosed(): void {
    if (this.closeReason) throw this.closeReason;
  }

  close(): void {
    this.closeReason ??= new BivaneError("closed", "the client is closed");
    for (const waiter of this.waiters.keys()) waiter.resolve();
    this.restartLoop();
    this.closeController.abort(this.closeReason);
  }

  private restartLoop(): void {
    this.controller.abort();
    this.expediteReconnect();
    if (!this.closeReason && this.ranking.listUrls().length > 0) {
      const { signal } = (this.controller = new AbortController());
      watchNetwork(() => this.handleNetworkChange(), signal);
      this.maintainConnection(signal).catch((error: unknown) => {
        if (!signal.aborted) throw error;
      });
    }
    this.connection?.close(this.closeReason);
  }

  private async maintainConnection(signal: AbortSignal): Promise<void> {
    const backoff = new Backoff();
    let unstableCount = 0;
    const firstPlan = this.ranking.planFirstDial(this.locator?.homeRttMs);
    let connection = await this.dialWithRetries(firstPlan, signal);
    let isAfterFailure = false;
    while (!signal.aborted) {
      const connectedAt = performance.now();
      const standby = new StandbyKeeper(connection, this.ranking, {
        isNeeded: () =>
          this.keepsStandby &&
          this.editors.size > 0 &&
          !isPageHidden() &&
          !this.isDisplacedWithCrowd(connection),
        isAfterFailure,
      });
      let next: Connection | undefined;
      try {
        next = await this.useConnection(connection, standby);
        const isStable = performance.now() - connectedAt >= STABLE_LIFETIME_MS;
        unstableCount = isStable ? 0 : unstableCount + 1;
        if (isStable) backoff.reset();
        next ??= await raceTakeover(standby, signal, (redialSignal) =>
          this.redial(connection, standby, unstableCount, backoff, redialSignal),
        );
      } finally {
        standby.stop(next);
      }
      isAfterFailure = connection.closeReason?.code !== "connection_replaced";
      connection = next;
    }
    connection.close();
  }

  /** `unstableCount` connections in a row, up to `failed`, have ended within STABLE_LIFETIME_MS. */
  private async redial(
    failed: Connection,
    standby: StandbyKeeper,
    unstableCount: number,
    backoff: Backoff,
    signal: AbortSignal,
  ): Promise<Connection> {
    signal.throwIfAborted();
    if (unstableCount > MAX_UNSTABLE_COUNT) await sleep(backoff.takeDelayMs(), signal);
    else if (failed.wasIdle && !this.isAwaited()) await this.delayIdleReconnect(failed);
    const plan = this.ranking.planFailover(failed, failed.closeReason!.code);
    plan.standbyAnswer = standby.requestWarning();
    if (standby.successor) return standby.successor;
    if (failed.wasIdle && failed.isCrowded && !this.isAwaited()) {
      plan.firstCount = 1;
      plan.hedgeHoldMs = HEDGE_HOLD_FRACTION * failed.reconnectSpreadMs;
    }
    // A site that accepts connections and then drops them must not hold the client.
    if (unstableCount > 1) plan.preference = undefined;
    return this.dialWithRetries(plan, signal);
  }

  /** Reports whether an edit or a request waits for a connection. */
  private isAwaited(): boolean {
    const editors = [...this.editors];
    return [...this.waiters.values()].includes(true) || editors.some((e) => e.hasPendingEdits());
  }

  private async delayIdleReconnect(failed: Connection): Promise<void> {
    this.idleDelay = new AbortController();
    await sleep(drawSpreadDelayMs(failed.getYieldMs()), this.idleDelay.signal).catch(() => {});
  }

  private isDisplacedWithCrowd({ url, hello }: Connection): boolean {
    return (
      performance.now() < this.crowdSettledAt && this.ranking.findSiteIndex(url, hello.site) > 0
    );
  }

  /** A change of the network abandons the attempts in progress, and their backoff. */
  private async dialWithRetries(plan: DialPlan, signal: AbortSignal): Promise<Connection> {
    const listener = {
      isUrgent: () => this.isAwaited(),
      handleDialFailure: (error: Error) => this.listener.handleDialFailure(error),
    };
    for (;;) {
      signal.throwIfAborted();
      const race = (this.raceController = new AbortController());
      signal.addEventListener("abort", () => race.abort(), { signal: race.signal });
      const winner = await new DialRace(this.ranking, plan, listener)
        .run(race.signal)
        .catch(() => {});
      race.abort();
      if (winner) return winner;
    }
  }

  /** Uses `connection` until it closes, or until another one, which it returns, replaces it. */
  private async useConnection(
    connection: Connection,
    standby: StandbyKeeper,
  ): Promise<Connection | undefined> {
    let replacement: Connection | undefined;
    const replaceConnection = (next: Promise<Connection>, reason?: BivaneError) => {
      const adopt = async (nextConnection: Connection) => {
        if (!reason) await connection.waitForRequests();
        await connection.waitForTransfers();
        if (connection.closeReason ?? nextConnection.closeReason) return nextConnection.close();
        replacement = nextConnection;
        connection.close(reason);
      };
      next.then(adopt, () => {});
    };
    const createSilenceError = () =>
      createRetryableError("node_silent", `${connection.url} did not answer a ping`);
    void standby.takeover.promise.then(() => connection.close(createSilenceError()));
    // The silent node is kept until another answers or MAX_SILENCE_MS pass, so a short local stall costs no reconnect.
    connection.onSilence = (signal) => {
      this.ranking.recordFailure(connection.url, "node_silent");
      const reason = createSilenceError();
      const plan = this.ranking.planFailover(connection, reason.code);
      replaceConnection(this.dialWithRetries(plan, signal), reason);
      sleep(MAX_SILENCE_MS, signal).then(
        () => connection.close(reason),
        () => {},
      );
    };
    connection.onRefusal = (reason) => {
      connection.onRefusal = undefined;
      this.ranking.recordFailure(connection.url, reason.code);
      replaceConnection(this.dialWithRetries({ firstCount: 1 }, connection.signal), reason);
    };
    const isAfterFailure = Number.isFinite(this.lastFailure.time);
    const { ranking, locator, returnIntervalMs, crowdSettledAt } = this;
    ranking.learnSites(connection);
    replaceConnection(
      waitForNearerSite(connection, ranking, {
        locator,
        returnIntervalMs,
        isAfterFailure,
        crowdSettledAt,
      }),
    );
    replaceConnection(waitForAlternativeSite(connection, ranking));
    this.publishConnection(connection);

    const error = await connection.closed.promise;
    this.recordDisconnect(connection, error);
    if (replacement?.hello.node === connection.hello.node) this.lastFailure.site = "";
    this.listener.handleDisconnect(error);
    return replacement ?? standby.successor;
  }

  private publishConnection(connection: Connection): void {
    connection.liveness!.extendTimeout(
      this.timeoutFactor,
      this.timeoutFactor * REPEATED_SILENCE_MS,
    );
    connection.liveness!.startRttSampling();
    this.connection = connection;
    for (const waiter of this.waiters.keys()) waiter.resolve();
    this.listener.handleConnect(connection);
  }

  private recordDisconnect(connection: Connection, error: BivaneError): void {
    const { code } = error;
    const now = performance.now();
    const isRepeated =
      !connection.hasCaughtUp &&
      !connection.wasIdle &&
      now - this.lastSilenceTime < this.timeoutFactor * REPEATED_SILENCE_MS;
    if (!isRepeated) this.timeoutFactor = 1;
    if (code === "connection_replaced") return;
    this.ranking.recordError(connection.url, error);
    if (connection.isCrowded) this.crowdSettledAt = now + addJitter(CROWD_SETTLING_PERIOD_MS);
    this.lastFailure = {
      site: ["shutting_down", "overloaded"].includes(code) ? "" : connection.hello.site,
      time: now,
    };
    if (code !== "node_silent") return;
    if (isRepeated) this.timeoutFactor = Math.min(2 * this.timeoutFactor, MAX_TIMEOUT_FACTOR);
    this.lastSilenceTime = now;
  }
}

/** Resolves with the standby's successor or with the result of `dial`, whichever comes first. */
async function raceTakeover(
  standby: StandbyKeeper,
  signal: AbortSignal,
  dial: (signal: AbortSignal) => Promise<Connection>,
): Promise<Connection> {
  const controller = new AbortController();
  const dialled = runWithSignals([signal, controller.signal], dial);
  const winner = await Promise.race([standby.takeover.promise, dialled]);
  controller.abort();
  dialled.then(
    (connection) => connection === winner || connection.close(),
    () => {},
  );
  return winner;
}
