import { sleep } from "../async.ts";
import { addJitter, drawSpreadDelayMs } from "../backoff.ts";
import type { Connection } from "../connection.ts";
import { restrictUrls, SEARCH_INTERVAL_MS, type Site, type SiteRanking } from "../sites.ts";
import { normalizeSite } from "../validation.ts";
import { MARGIN_MS } from "./search-rule.ts";
import { measureConnection, searchSites, type Measurement } from "./search.ts";

/** The change of an RTT, beyond its jitter, that shows a change of location. */
const RTT_TOLERANCE_MS = 3;
/** A measurement that is off by less is repeated before the client acts on it. */
const MAX_RECHECKED_ERROR_MS = 50;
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

  /** Searches if that is due or the client has moved, and returns a connection to a nearer site, if any. */
  async checkLocation(current: Connection): Promise<Connection | undefined> {
    const wasBusy = current.throttle.isBusy;
    const deadline = performance.now() + addJitter(MAX_BUSY_WAIT_MS);
    while (current.throttle.isBusy && performance.now() < deadline) {
      await sleep(current.throttle.remainingMs, current.signal);
    }
    const hasMoved = !this.home || (await contradictsHome(current, this.home));
    if (!hasMoved && (!this.isSearchDue || this.ranking.isAvoidingAnySite)) return undefined;
    return this.findNearerSite(current, hasMoved, wasBusy);
  }

  private async findNearerSite(
    connection: Connection,
    hasMoved: boolean,
    wasBusy: boolean,
  ): Promise<Connection | undefined> {
    const { best, hasMissedSite, current } = await searchSites(connection, this.ranking, !wasBusy);
    const marginMs = hasMoved
      ? MARGIN_MS
      : Math.max(MARGIN_MS, ROUTINE_MARGIN_FRACTION * current.rttMs) + current.jitterMs;
    const isBestNearer = () => current.rttMs - (best?.rttMs ?? Infinity) > marginMs;
    // The first pings may have waited behind the pages of a document that was opening.
    const maxSimilarHandshakeMs = 2 * (best?.connection.handshakeMs ?? 0) + MAX_RECHECKED_ERROR_MS;
    if (isBestNearer() && connection.handshakeMs < maxSimilarHandshakeMs) {
      const repeated = await measureConnection(connection).catch(() => current);
      if (repeated.rttMs < current.rttMs) Object.assign(current, repeated);
    }
    const nearer = isBestNearer() ? best : undefined;
    if (!nearer) best?.connection.close();
    this.storeHome(nearer?.connection ?? connection, nearer ?? current, hasMissedSite || wasBusy);
    return nearer?.connection;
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
 * After a failover, the RTT to a neighbour may differ from that to the home site by as much as their
 * distance, so the clients of a failed site do not all search.
 */
async function contradictsHome(connection: Connection, home: Home): Promise<boolean> {
  const { site, sites, networkId } = connection.hello;
  const isAtHome = site === home.site.name;
  const distanceMs = isAtHome ? 0 : sites.find(({ name }) => name === home.site.name)?.rttMs;
  if (distanceMs === undefined || (isAtHome && networkId !== home.networkId)) return true;
  const measureExcessMs = async () => {
    await connection.waitForTransfers();
    const { rttMs, jitterMs } = await measureConnection(connection);
    return Math.abs(rttMs - home.rttMs) - RTT_TOLERANCE_MS - distanceMs - home.jitterMs - jitterMs;
  };
  const excessMs = await measureExcessMs();
  return excessMs > MAX_RECHECKED_ERROR_MS || (excessMs > 0 && (await measureExcessMs()) > 0);
}
