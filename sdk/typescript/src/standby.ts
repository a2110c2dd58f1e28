import { Deferred, sleep } from "./async.ts";
import { addJitter } from "./backoff.ts";
import type { Connection } from "./connection.ts";
import { dialSite } from "./dialer.ts";
import { createRetryableError } from "./errors.ts";
import { selectNodeIndex } from "./node-index.ts";
import { StandbyWarning } from "./protocol.ts";
import type { SiteRanking } from "./sites.ts";
import { chooseSite, computeTakeoverDelayMs, type PrimaryState } from "./standby-rules.ts";

/** Keeps the second handshake out of an open and out of short programs. */
const DELAY_MS = 2000;
/** Keeps it out of the crowd's reconnect after a failure. */
const FAILOVER_DELAY_MS = 10_000;
/** Each failed attempt multiplies the delay by this, because a full node pays a handshake for it. */
const BACKOFF_FACTOR = 4;
const MAX_DELAY_MS = 300_000;
const DIAL_TIMEOUT_MS = 5000;
/** A standby is closed within this time of becoming unneeded. One that lasts as long resets the backoff. */
const REVIEW_INTERVAL_MS = 25_000;
/** The standby's node has found a crash at most this long after the client. */
const WARNING_LAG_MS = 100;
/** Its answer to a crowd may take this long. */
const MAX_ANSWER_DELAY_MS = 2000;
const WARNING_LIFETIME_MS = 2000;
/** An isolated node still answers pings when its neighbour calls it failed, and answers "site_isolated" a little later. */
const ISOLATION_CHECK_DELAYS_MS = [80, 160];

/** The options of a StandbyKeeper. */
export interface StandbyOptions {
  isNeeded(): boolean;
  isAfterFailure: boolean;
}

/**
 * Keeps an idle connection to another failure domain than that of `primary`. The node there warns the
 * client when the node of `primary` falls silent, and replaces it without a handshake.
 */
export class StandbyKeeper {
  /** Resolves with `successor` when that should replace the primary. */
  readonly takeover = new Deferred<Connection>();
  successor?: Connection;
  private spare?: Connection;
  private failedUntil = -Infinity;
  /** Until the reconnect delay of an idle client has ended, the standby does not replace a crowded primary. */
  private hasDelayEnded = false;
  private readonly controller = new AbortController();

  constructor(
    private readonly primary: Connection,
    private readonly ranking: SiteRanking,
    private readonly options: StandbyOptions,
  ) {
    if (primary.hello.acceptsStandby !== undefined) this.keepSpare().catch(() => {});
    primary.onOverduePing = (silenceMs) => {
      if (this.describePrimary() === "pinged") this.spare?.reportPrimarySilence(silenceMs);
    };
    primary.signal.addEventListener("abort", () => {
      // A node that sends its clients away probably has others in its site that work.
      if (this.describePrimary()) this.reviewSpare();
      else this.stop();
    });
  }

  /** Closes the standby connection, unless it is `kept`. */
  stop(kept?: Connection): void {
    this.controller.abort();
    if (this.spare !== kept) this.spare?.close();
    this.spare = undefined;
  }

  /**
   * Precedes the dials that replace a lost primary. If its node has failed, the standby says so and takes over.
   * The result resolves when that is no longer expected, and is undefined if there is no standby to ask.
   */
  requestWarning(): Promise<void> | undefined {
    const { spare } = this;
    this.hasDelayEnded = true;
    this.reviewSpare();
    if (this.successor || !spare || spare.closeReason) return undefined;
    spare.reportPrimarySilence(0);
    const { signal } = this.controller;
    const delayMs = Math.min(this.primary.reconnectSpreadMs, MAX_ANSWER_DELAY_MS);
    return Promise.race([spare.measureRtt(), sleep(spare.liveness!.rttMs + delayMs, signal)])
      .then(() => sleep(WARNING_LAG_MS, signal))
      .catch(() => {});
  }

  private async keepSpare(): Promise<never> {
    const { signal } = this.controller;
    let delayMs = this.options.isAfterFailure ? FAILOVER_DELAY_MS : DELAY_MS;
    for (let failureCount = 0; ;) {
      await sleep(addJitter(delayMs), signal);
      if (!this.options.isNeeded() || this.primary.throttle.delaysPings) continue;
      const spare = await this.dialSpare(failureCount++).catch(() => undefined);
      delayMs = Math.min(BACKOFF_FACTOR * delayMs, MAX_DELAY_MS);
      // Both sites have been tried, and a full node stays full.
      if (spare && !spare.hello.acceptsStandby && failureCount > 1) delayMs = MAX_DELAY_MS;
      while (spare && !spare.closeReason) {
        await Promise.race([sleep(REVIEW_INTERVAL_MS, signal), spare.closed.promise]);
        if (spare.closeReason || this.successor) break;
        [delayMs, failureCount] = [FAILOVER_DELAY_MS, 0];
        if (!this.options.isNeeded()) spare.close();
        // The node warns its standbys in the order of their last reports.
        else if (this.primary.hasEditWithin(REVIEW_INTERVAL_MS)) spare.reportPrimarySilence(0);
      }
    }
  }

  /** The result is closed if its node is of no use. */
  private async dialSpare(failureCount: number): Promise<Connection | undefined> {
    const { primary, ranking, controller } = this;
    const sites = ranking.sites.map((site) => ({ ...site, isUsable: ranking.isUsable(site) }));
    const currentIndex = ranking.findSiteIndex(primary.url, primary.hello.site);
    const site = sites[chooseSite(sites, currentIndex, failureCount)];
    if (!site || primary.closeReason) return undefined;
    // The clients of one node choose alike, so that few nodes have to watch it.
    const url =
      ranking.findDocumentUrl(site) ??
      site.urls[selectNodeIndex(primary.hello.node, site.urls.length)]!;
    const node = { ...site, urls: [url] };
    const spare = await dialSite(node, ranking, DIAL_TIMEOUT_MS, controller.signal);
    // If sites share a URL, DNS or anycast chooses among them.
    const isUseful = spare.hello.acceptsStandby && spare.hello.site !== primary.hello.site;
    if (!isUseful || controller.signal.aborted) {
      spare.close();
      return spare;
    }
    spare.onSilence = () => spare.close();
    spare.startStandby(primary.hello, (warning) => this.handleWarning(warning));
    return (this.spare = spare);
  }

  private handleWarning(warning: StandbyWarning): void {
    if (warning === StandbyWarning.STANDBY_WARNING_FAILED) {
      this.failedUntil = performance.now() + WARNING_LIFETIME_MS;
      for (const delayMs of ISOLATION_CHECK_DELAYS_MS)
        this.runAfter(delayMs, () => this.checkPrimary());
    }
    this.checkPrimary();
  }

  private runAfter(delayMs: number, action: () => void): void {
    sleep(delayMs, this.controller.signal).then(action, () => {});
  }

  private checkPrimary(): void {
    if (this.describePrimary() === "answering") this.primary.liveness!.checkConnection();
    this.reviewSpare();
  }

  /** Returns undefined if the primary has ended for a reason that calls for no standby. */
  private describePrimary(): PrimaryState | undefined {
    const { closeReason, throttle, transfer, liveness } = this.primary;
    if (closeReason?.code === "site_isolated") return "isolated";
    if (closeReason)
      return ["connection_lost", "node_silent"].includes(closeReason.code) ? "lost" : undefined;
    if (throttle.isBusy || transfer.isActive) return "excused";
    return liveness!.pingAgeMs === undefined ? "answering" : "pinged";
  }

  private reviewSpare(): void {
    const { spare } = this;
    const primary = this.describePrimary();
    if (!spare || spare.closeReason || !primary || this.successor) return;
    const { pingAgeMs = 0, rttMs, queueingDelayMs } = this.primary.liveness!;
    const hasFailureWarning = performance.now() < this.failedUntil;
    const situation = {
      primary,
      hasFailureWarning,
      isIdle: this.primary.wasIdle,
      pingAgeMs,
      rttMs,
      queueingDelayMs,
    };
    const delayMs = computeTakeoverDelayMs(situation);
    if (delayMs === 0) this.takeOver(spare);
    else if (delayMs) this.runAfter(delayMs, () => this.reviewSpare());
  }

  private takeOver(spare: Connection): void {
    const { primary } = this;
    if (primary.isCrowded && !primary.closeReason) {
      // That shows whether it was idle, and reviews the spare again.
      primary.close(createRetryableError("node_silent", `${primary.url} did not answer a ping`));
    } else if (primary.isCrowded && primary.wasIdle && !this.hasDelayEnded) {
      this.failedUntil = Infinity; // Asking again would double the frames of the crowd.
    } else {
      spare.endStandby();
      this.takeover.resolve((this.successor = spare));
    }
  }
}
