import { Deferred, raceAbort, sleep } from "../async.ts";
import type { Connection } from "../connection.ts";
import { dialSite } from "../dialer.ts";
import * as protocol from "../protocol.ts";
import { restrictUrls, type SiteRanking } from "../sites.ts";
import { SearchRule } from "./search-rule.ts";

const RTT_SAMPLE_DELAYS_MS = [0, 10, 20];
const TICK_INTERVAL_MS = 100;
const PROBE_TIMEOUT_MS = 5000;
/** A search that follows a slower handshake starts before the first pings return. */
const MIN_DISTANT_HANDSHAKE_MS = 200;

/** The least of several RTT samples, and its distance from the second least. */
export interface Measurement {
  rttMs: number;
  jitterMs: number;
}

/** The result of searchSites. */
export interface SearchResult {
  current: Measurement;
  /** The nearest of the probes, which is still open. */
  best?: Measurement & { connection: Connection };
  hasMissedSite: boolean;
}

/** Sends several pings without waiting for their answers. Rejects if `connection` closes. */
export async function measureConnection(connection: Connection): Promise<Measurement> {
  const samplesMs = await Promise.all(
    RTT_SAMPLE_DELAYS_MS.map(async (delayMs) => {
      await sleep(delayMs, connection.signal);
      return connection.measureRtt();
    }),
  );
  connection.signal.throwIfAborted();
  const [rttMs, secondRttMs] = samplesMs.sort((first, second) => first - second);
  return { rttMs: rttMs!, jitterMs: secondRttMs! - rttMs! };
}

/** Probes the sites that a SearchRule selects. Rejects if `current` closes. */
export async function searchSites(
  current: Connection,
  ranking: SiteRanking,
  trustsHandshake: boolean,
): Promise<SearchResult> {
  const siteMap = await decodeSiteMap(ranking.siteMap).catch(() => []);
  const rule = new SearchRule(siteMap, current.hello, current.handshakeMs);
  const startsEarly = trustsHandshake && current.handshakeMs > MIN_DISTANT_HANDSHAKE_MS;
  return new Search(current, ranking, rule).runProbes(startsEarly);
}

/** Without a map, a search follows the lists in each Hello. */
async function decodeSiteMap(compressed?: Uint8Array<ArrayBuffer>): Promise<protocol.Site[]> {
  if (!compressed) return [];
  const stream = new Response(compressed).body!.pipeThrough(new DecompressionStream("gzip"));
  return protocol.SiteMap.decode(new Uint8Array(await new Response(stream).arrayBuffer())).sites;
}

class Search {
  private readonly controller = new AbortController();
  private readonly finished = new Deferred();
  private readonly startedAt = performance.now();
  private best?: SearchResult["best"];

  constructor(
    private readonly current: Connection,
    private readonly ranking: SiteRanking,
    private readonly rule: SearchRule,
  ) {}

  async runProbes(startsEarly: boolean): Promise<SearchResult> {
    let timer: ReturnType<typeof setInterval> | undefined;
    try {
      if (startsEarly) this.startProbes();
      const current = await measureConnection(this.current);
      this.rule.recordRtt(this.current.hello.site, current.rttMs);
      this.startProbes();
      timer = setInterval(() => this.startProbes(), TICK_INTERVAL_MS);
      await raceAbort(this.finished.promise, this.current.signal);
      return { current, best: this.best, hasMissedSite: this.rule.hasMissedSite };
    } catch (error) {
      this.best?.connection.close();
      throw error;
    } finally {
      clearInterval(timer);
      this.controller.abort();
    }
  }

  private startProbes(): void {
    if (this.controller.signal.aborted) return;
    const { probes, isFinished } = this.rule.takeProbes(performance.now() - this.startedAt);
    if (isFinished) this.finished.resolve();
    for (const site of probes) void this.probeSite(restrictUrls(site, this.current.url));
  }

  private async probeSite(site: protocol.Site): Promise<void> {
    const { signal } = this.controller;
    let connection: Connection | undefined;
    try {
      connection = await dialSite(site, this.ranking, PROBE_TIMEOUT_MS, signal);
      if (connection.hello.site !== site.name) throw new Error("the URL leads to another site");
      this.rule.recordHello(site.name, connection.hello.sites, performance.now() - this.startedAt);
      this.startProbes();
      const probe = { connection, ...(await raceAbort(measureProbe(connection), signal)) };
      this.rule.recordRtt(site.name, probe.rttMs);
      if (probe.rttMs < (this.best?.rttMs ?? Infinity)) {
        connection = this.best?.connection;
        this.best = probe;
      }
    } catch {
      this.rule.recordFailure(site.name);
    }
    connection?.close();
    this.startProbes();
  }
}

/** Like measureConnection, but also rejects if the node is silent or busy. */
export async function measureProbe(connection: Connection): Promise<Measurement> {
  const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
  const result =
    !connection.throttle.isBusy && (await raceAbort(measureConnection(connection), signal));
  if (!result || connection.avoidSiteMs > 0) throw new Error(`${connection.url} is busy`);
  connection.isMeasured = true;
  return result;
}
