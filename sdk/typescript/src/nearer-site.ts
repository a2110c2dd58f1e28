/** Looks for a better node than that of the current connection. */
import { sleep } from "./async.ts";
import { drawSpreadDelayMs, MIN_DELAY_FRACTION } from "./backoff.ts";
import type { Connection } from "./connection.ts";
import { dialSite } from "./dialer.ts";
import type { Locator } from "./discovery/locator.ts";
import { measureProbe, RELIABLE_SAMPLE_COUNT } from "./discovery/measurement.ts";
import type { Site, SiteRanking } from "./sites.ts";

export const DEFAULT_RETURN_INTERVAL_MS = 30_000;
const MAX_RETURN_INTERVAL_MS = 600_000;
const PROBE_TIMEOUT_MS = 1500;
const MAX_PREFERRED_SITE_COUNT = 3;
/** The clients that a busy site sends away spread over its first neighbours, if those are not much farther. */
const MAX_ALTERNATIVE_SITE_COUNT = 3;
const MAX_ALTERNATIVE_EXCESS_MS = 30;

/** The options of waitForNearerSite. */
export interface NearerSiteOptions {
  /** Present if the client has seeds. */
  locator?: Locator;
  returnIntervalMs: number;
  isAfterFailure: boolean;
  /** Until this time, the client tries no other site than its nearest. */
  crowdSettledAt: number;
}

/**
 * Resolves with a connection to a nearer site: one that a search finds, or one before the current
 * site in the ranking. Without one, the main document's node in the current site counts as nearer.
 * Rejects when `current` closes.
 */
export async function waitForNearerSite(
  current: Connection,
  ranking: SiteRanking,
  { locator, returnIntervalMs, isAfterFailure, crowdSettledAt }: NearerSiteOptions,
): Promise<Connection> {
  const intervalMs = Math.min(returnIntervalMs, MAX_RETURN_INTERVAL_MS);
  let fraction = getFirstIntervalFraction(ranking, current.url, isAfterFailure);
  let nearer = current.isMeasured ? undefined : await locator?.checkLocation(current);
  for (; !nearer; fraction = 1) {
    const delayMs = locator?.hasNetworkChanged ? 0 : drawSpreadDelayMs(fraction * intervalMs);
    await Promise.race([
      sleep(delayMs, current.signal),
      new Promise<void>((resolve) => (current.onNetworkChange = resolve)),
    ]);
    await current.waitForTransfers();
    if (locator && (locator.hasNetworkChanged || locator.isSearchDue)) {
      nearer = await locator.checkLocation(current);
    }
    if (current.throttle.wasRecentlyBusy) continue;
    const maxCount = performance.now() < crowdSettledAt ? 1 : MAX_PREFERRED_SITE_COUNT;
    for (const site of listBetterSites(current, ranking, maxCount)) {
      nearer ??= await dialUnlessLoaded(site, ranking, current.signal);
    }
  }
  return nearer;
}

/** A node that is recovering, busy or nearly full postpones the clients that return to it. */
async function dialUnlessLoaded(
  site: Site,
  ranking: SiteRanking,
  signal: AbortSignal,
): Promise<Connection | undefined> {
  const connection = await dialSite(site, ranking, PROBE_TIMEOUT_MS, signal).catch(() => undefined);
  if (!connection?.hello.isLoaded) return connection;
  connection.close();
  return undefined;
}

/**
 * Returns the part of the return interval over which the first attempt is spread. The clients of
 * one failed site return together. A client at a distant site is there after a wide outage.
 */
export function getFirstIntervalFraction(
  ranking: SiteRanking,
  currentUrl: string,
  isAfterFailure: boolean,
): number {
  if (!isAfterFailure) return ranking.seedUrls.length > 0 ? 0 : MIN_DELAY_FRACTION;
  return ranking.findSiteIndex(currentUrl) > MAX_PREFERRED_SITE_COUNT ? MIN_DELAY_FRACTION : 1;
}

/** Resolves with a connection to a nearby site, once the node of `current` asks the client to use one. */
export async function waitForAlternativeSite(
  current: Connection,
  ranking: SiteRanking,
): Promise<Connection> {
  await current.avoided.promise;
  const sites = ranking.avoidSite(current).slice(0, MAX_ALTERNATIVE_SITE_COUNT);
  while (sites.length > 0) {
    const [site] = sites.splice(Math.floor(Math.random() * sites.length), 1);
    const next = await dialSite(site!, ranking, PROBE_TIMEOUT_MS, current.signal).catch(() => {});
    if (!next) continue;
    const measured = measureProbe(
      next,
      current.signal,
      (_, count) => count >= RELIABLE_SAMPLE_COUNT,
    );
    const { rttMs } = await measured.catch(() => ({ rttMs: Infinity }));
    if (rttMs <= current.liveness!.rttMs + MAX_ALTERNATIVE_EXCESS_MS) return next;
    next.close();
  }
  throw new Error("no other site is near");
}

function listBetterSites(current: Connection, ranking: SiteRanking, maxCount: number): Site[] {
  const index = ranking.findSiteIndex(current.url, current.hello.site);
  const site = ranking.sites[index];
  if (!site) return [];
  // The sites behind one that has sent the client away wait too, or its clients would gather at the first of them.
  const avoidedIndex = ranking.sites.findIndex((other) => ranking.isAvoided(other));
  const count = Math.min(index, maxCount, avoidedIndex < 0 ? index : avoidedIndex);
  const url = site.urls.length > 1 && ranking.findDocumentUrl(site);
  const documentNodes = url && url !== current.url ? [{ ...site, urls: [url] }] : [];
  return [...ranking.sites.slice(0, count), ...documentNodes];
}
