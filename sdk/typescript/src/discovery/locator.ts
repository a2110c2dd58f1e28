import { raceAbort, sleep } from "../async.ts";
import { addJitter, drawSpreadDelayMs } from "../backoff.ts";
import { Connection } from "../connection.ts";
import { restrictUrls, SEARCH_INTERVAL_MS, type Site, type SiteRanking } from "../sites.ts";
import { normalizeSite } from "../validation.ts";
import {
  measureConnection,
  PROBE_TIMEOUT_MS,
  RELIABLE_SAMPLE_COUNT,
  type Measurement,
} from "./measurement.ts";
import { MARGIN_MS } from "./search-rule.ts";
import { MIN_DISTANT_HANDSHAKE_MS, searchSites } from "./search.ts";

/** The change of an RTT, beyond its jitter, that shows a change of location. */
const RTT_TOLERANCE_MS = 3;
/** A measurement that is off by less continues for RECHECK_SAMPLE_COUNT samples. */
const MAX_RECHECKED_ERROR_MS = 50;
const RECHECK_SAMPLE_COUNT = 6;
/** In a routine search, another site must also be nearer by this fraction of the RTT. */
const ROUTINE_MARGIN_FRACTION = 0.1;
/** A busy node delays a search by one to two times this at most, because it may be everyone's seed. */
const MAX_BUSY_WAIT_MS = 5000;
/** Lets a user whose visits are all short still find a new site. */
const MAX_STORED_AGE_MS = 7 * 24 * 3_600_000;

/** The result of a search: the nearest site, and what identifies the network that it holds for. */
interface Home extends Measurement {
  site: Site;
  networkId?: number;
  /** By Date.now(). */
  searchedAt: number;
  /** A nearer site may have been missed. */
  isIncomplete: boolean;
}

/** Decides when a client with seeds searches for its nearest site, and keeps that across page loads. */
export class Locator {
  /** The network has changed since the start of the last checkLocation, which may have measured the earlier one. */
  hasNetworkChanged = false;
  private home?: Home;
  private expiresAt = 0;
  private incompleteCount = 0;
  private readonly storageKey: string;

  constructor(
    private readonly ranking: SiteRanking,
    private readonly returnIntervalMs: number,
  ) {
    this.storageKey = `bivane-site/${ranking.seedUrls.toSorted().join(" ")}`;
    try {
      const stored = JSON.parse(window.localStorage.getItem(this.storageKey)!) as Home;
      if (Date.now() - stored.searchedAt < MAX_STORED_AGE_MS) {
        this.setHome({ ...stored, site: normalizeSite(stored.site) });
      }
    } catch {
      // Without a usable entry, the client searches.
    }
  }

  get homeRttMs(): number | undefined {
    return this.home?.rttMs;
  }

  get isSearchDue(): boolean {
    return performance.now() >= this.expiresAt;
  }

  /** Reports whether the first search is likely to replace `current`. */
  isDistantSeed(current: Connection): boolean {
    return !this.home && current.handshakeMs > MIN_DISTANT_HANDSHAKE_MS;
  }

  /** Searches if that is due or the client has moved, and returns a connection to a nearer site, if any. */
  async checkLocation(current: Connection): Promise<Connection | undefined> {
    this.hasNetworkChanged = false;
    const wasBusy = current.throttle.isBusy;
    const deadline = performance.now() + addJitter(MAX_BUSY_WAIT_MS);
    while (current.throttle.isBusy && performance.now() < deadline) {
      await sleep(current.throttle.remainingMs, current.signal);
    }
    const hasMoved = !this.home || (await this.hasMoved(current, this.home));
    if (!hasMoved && (!this.isSearchDue || this.ranking.isAvoidingAnySite)) return undefined;
    if (!hasMoved && current.hello.hasProvisionalSites) await this.renewSites(current);
    return this.findNearerSite(current, hasMoved, wasBusy);
  }

  /** Replaces the site map and the sites of `hello` with those of a second handshake. */
  private async renewSites({ hello, url, signal }: Connection): Promise<void> {
    const probe = new Connection(url, PROBE_TIMEOUT_MS, "&map=1");
    await raceAbort(Promise.allSettled([probe.opened.promise]), signal).finally(() =>
      probe.close(),
    );
    if (probe.hello?.site !== hello.site) return;
    this.ranking.takeSiteMap(probe.hello);
    hello.sites = probe.hello.sites;
    hello.hasProvisionalSites = probe.hello.hasProvisionalSites;
  }

  /** At a neighbour, the home site must confirm a change. If it does not answer, there was a failover. */
  private async hasMoved(current: Connection, home: Home): Promise<boolean> {
    if (!(await contradictsHome(current, home))) return false;
    const isAtNeighbour = current.hello.sites.findIndex(({ name }) => name === home.site.name) > 0;
    if (!isAtNeighbour) return true;
    const url = this.ranking.selectUrl(home.site) ?? home.site.urls[0]!;
    const probe = new Connection(url, PROBE_TIMEOUT_MS, "");
    probe.onSilence = () => probe.close();
    const result = probe.opened.promise.then(() => contradictsHome(probe, home));
    return raceAbort(result, current.signal)
      .catch(() => false)
      .finally(() => probe.close());
  }

  private async findNearerSite(
    current: Connection,
    hasMoved: boolean,
    wasBusy: boolean,
  ): Promise<Connection | undefined> {
    const { measurements, hasMissedSite } = await searchSites(current, this.ranking, !wasBusy);
    const { rttMs, jitterMs } = measurements.get(current)!;
    const routineMarginMs = Math.max(MARGIN_MS, ROUTINE_MARGIN_FRACTION * rttMs) + jitterMs;
    let [best, maxRttMs] = [current, rttMs - (hasMoved ? MARGIN_MS : routineMarginMs)];
    for (const [probe, result] of measurements) {
      if (result.rttMs < maxRttMs && !probe.closeReason) [best, maxRttMs] = [probe, result.rttMs];
    }
    for (const probe of measurements.keys()) if (probe !== best && probe !== current) probe.close();
    const isIncomplete = hasMissedSite || wasBusy || !!current.hello.hasProvisionalSites;
    this.storeHome(best, measurements.get(best)!, isIncomplete);
    return best === current ? undefined : best;
  }

  private storeHome({ hello, url }: Connection, result: Measurement, isIncomplete: boolean): void {
    const listed = hello.sites.find(({ name }) => name === hello.site);
    // The URL has worked, while others that the site advertises may be private.
    const urls = listed?.urls.includes(url) ? restrictUrls(listed, url).urls : [url];
    const site = { name: hello.site, failureDomain: listed?.failureDomain, urls };
    const { rttMs, jitterMs } = result;
    const { networkId } = hello;
    this.setHome({ site, networkId, rttMs, jitterMs, searchedAt: Date.now(), isIncomplete });
    try {
      window.localStorage.setItem(this.storageKey, JSON.stringify(this.home));
    } catch {
      // The next page load searches again.
    }
  }

  private setHome(home: Home): void {
    const repeatMs = drawSpreadDelayMs(this.returnIntervalMs * 2 ** this.incompleteCount);
    const intervalMs = addJitter(SEARCH_INTERVAL_MS / 2);
    this.incompleteCount = home.isIncomplete ? this.incompleteCount + 1 : 0;
    this.expiresAt =
      performance.now() + Math.min(intervalMs, home.isIncomplete ? repeatMs : Infinity);
    this.home = home;
    this.ranking.preferSite(home.site);
  }
}

/**
 * After a failover, the RTT to a neighbour may exceed that to the home site as far as the triangle
 * inequality allows, so the clients of a failed site do not all search.
 */
async function contradictsHome(connection: Connection, home: Home): Promise<boolean> {
  const { site, sites, networkId } = connection.hello;
  const isAtHome = site === home.site.name;
  const distanceMs = isAtHome ? 0 : sites.find(({ name }) => name === home.site.name)?.rttMs;
  if (distanceMs === undefined || (isAtHome && networkId !== home.networkId)) return true;
  const minRttMs = Math.max(home.rttMs, distanceMs - home.rttMs);
  const maxRttMs = home.rttMs + distanceMs;
  const computeExcessMs = ({ rttMs, jitterMs }: Measurement) =>
    Math.max(minRttMs - rttMs, rttMs - maxRttMs) - RTT_TOLERANCE_MS - home.jitterMs - jitterMs;
  await connection.waitForTransfers();
  const result = await measureConnection(connection, connection.signal, (partial, sampleCount) => {
    const excessMs = computeExcessMs(partial);
    const isLarge = excessMs > MAX_RECHECKED_ERROR_MS;
    return excessMs <= 0 || sampleCount >= (isLarge ? RELIABLE_SAMPLE_COUNT : RECHECK_SAMPLE_COUNT);
  });
  return computeExcessMs(result) > 0;
}
