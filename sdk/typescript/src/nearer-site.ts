/** Looks for a site that is nearer than that of the current connection. */
import { raceAbort, sleep } from "./async.ts";
import { Connection } from "./connection.ts";
import { dialAnyNode } from "./dialer.ts";
import type * as protocol from "./protocol.ts";
import type { SiteRanking } from "./sites.ts";

const MAX_PROBE_COUNT = 6;
const RTT_SAMPLE_COUNT = 3;
/** A probe may take this long plus PROBE_ROUND_TRIPS times the current RTT. */
const PROBE_TIMEOUT_MS = 1500;
const PROBE_ROUND_TRIPS = 8;
/** The client changes its site only for an RTT that is lower by both margins. */
const SWITCH_MARGIN_MS = 3;
const SWITCH_MARGIN_FRACTION = 0.1;

/** A delay is drawn between this fraction of its interval and the whole. */
const MIN_DELAY_FRACTION = 1 / 8;
const MAX_PREFERRED_SITE_COUNT = 3;
const MAX_MEASUREMENT_INTERVAL_MS = 600_000;

/** Returns the sites in the Hello of `connection`, without URLs that would drop TLS. */
export function listAdvertisedSites(connection: Connection): protocol.Site[] {
  const scheme = connection.url.startsWith("https:") ? /^https:/ : /^https?:/;
  return connection.hello.sites.map((site) => ({
    ...site,
    urls: site.urls.filter((url) => scheme.test(url)),
  }));
}

/**
 * Resolves with a connection to a nearer site: by measurement if the client has seeds, and by the
 * application's order otherwise. Without one, the main document's node in the current site counts
 * as nearer. Rejects when `current` closes.
 */
export async function waitForNearerSite(
  current: Connection,
  ranking: SiteRanking,
  returnIntervalMs: number,
  isAfterFailure: boolean,
): Promise<Connection> {
  const isMeasured = ranking.seedUrls.length > 0;
  const dialSite = isMeasured ? dialMeasuredSite : dialPreferredSite;
  let intervalMs = Math.min(returnIntervalMs, MAX_MEASUREMENT_INTERVAL_MS);
  const maxIntervalMs = isMeasured ? MAX_MEASUREMENT_INTERVAL_MS : intervalMs;
  intervalMs *= getFirstIntervalFraction(ranking, current.url, isAfterFailure);
  for (;;) {
    const fraction = MIN_DELAY_FRACTION + (1 - MIN_DELAY_FRACTION) * Math.random();
    await sleep(fraction * intervalMs, current.signal);
    await current.waitForTransfers();
    const nearer =
      (await dialSite(current, ranking).catch(() => undefined)) ??
      (await dialDocumentNode(current, ranking).catch(() => undefined));
    if (nearer) return nearer;
    intervalMs = Math.min(2 * intervalMs || Infinity, maxIntervalMs);
  }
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

async function dialDocumentNode(
  current: Connection,
  ranking: SiteRanking,
): Promise<Connection | undefined> {
  const site = ranking.sites.find(({ name }) => name === current.hello.site);
  const url = site && site.urls.length > 1 && ranking.findDocumentUrl(site);
  return dialProbe(url && url !== current.url ? [url] : [], current, ranking);
}

async function dialPreferredSite(
  current: Connection,
  ranking: SiteRanking,
): Promise<Connection | undefined> {
  const sites = ranking.sites.slice(
    0,
    Math.min(ranking.findSiteIndex(current.url), MAX_PREFERRED_SITE_COUNT),
  );
  const urls = sites.flatMap((site) => ranking.selectUrl(site) ?? []);
  return dialProbe(urls, current, ranking);
}

async function dialProbe(
  urls: string[],
  current: Connection,
  ranking: SiteRanking,
): Promise<Connection | undefined> {
  const options = { firstCount: 1, timeoutMs: PROBE_TIMEOUT_MS, signal: current.signal };
  return urls.length > 0 ? dialAnyNode(urls, ranking, options) : undefined;
}

async function dialMeasuredSite(
  current: Connection,
  ranking: SiteRanking,
): Promise<Connection | undefined> {
  const firstRttMs = await raceAbort(measureLeastRtt(current), current.signal);
  if (firstRttMs <= SWITCH_MARGIN_MS) return undefined;

  const timeoutMs = PROBE_TIMEOUT_MS + PROBE_ROUND_TRIPS * firstRttMs;
  const probes = selectProbeUrls(current, firstRttMs, ranking).map(
    (url) => new Connection(url, timeoutMs),
  );
  let nearest: Connection | undefined;
  try {
    const measurements = probes.map((probe) =>
      raceAbort(measureLeastRtt(probe), AbortSignal.timeout(Math.ceil(timeoutMs))).catch(
        () => Infinity,
      ),
    );
    const rtts = await raceAbort(Promise.all(measurements), current.signal);
    // The first samples may have waited behind the pages of a document that was opening.
    const currentRttMs = Math.min(
      firstRttMs,
      await raceAbort(measureLeastRtt(current), current.signal),
    );
    const marginMs = Math.max(SWITCH_MARGIN_MS, SWITCH_MARGIN_FRACTION * currentRttMs);
    const leastRttMs = Math.min(...rtts);
    if (leastRttMs < currentRttMs - marginMs) nearest = probes[rtts.indexOf(leastRttMs)];
    return nearest;
  } finally {
    for (const probe of probes) if (probe !== nearest) probe.close();
  }
}

function selectProbeUrls(
  current: Connection,
  currentRttMs: number,
  ranking: SiteRanking,
): string[] {
  // By the triangle inequality, a site beyond twice the current RTT is not nearer to the client,
  // and the best candidates are as far from the current site as the client is.
  const getLowerBoundMs = (site: protocol.Site) => Math.abs(site.rttMs - currentRttMs);
  return listAdvertisedSites(current)
    .filter((site) => site.name !== current.hello.site && getLowerBoundMs(site) <= currentRttMs)
    .sort((first, second) => getLowerBoundMs(first) - getLowerBoundMs(second))
    .flatMap((site) => ranking.selectUrl(site) ?? [])
    .slice(0, MAX_PROBE_COUNT);
}

async function measureLeastRtt(connection: Connection): Promise<number> {
  await connection.opened.promise;
  let leastRttMs = Infinity;
  for (let index = 0; index < RTT_SAMPLE_COUNT; index++) {
    await connection.waitForTransfers();
    leastRttMs = Math.min(leastRttMs, await connection.measureRtt());
  }
  return leastRttMs;
}
