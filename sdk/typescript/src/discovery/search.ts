import { createSharedAbortController } from "#platform";
import { Deferred, raceAbort } from "../async.ts";
import type { Connection } from "../connection.ts";
import { dialSite } from "../dialer.ts";
import * as protocol from "../protocol.ts";
import { restrictUrls, type SiteRanking } from "../sites.ts";
import {
  measureConnection,
  measureProbe,
  PROBE_TIMEOUT_MS,
  type Measurement,
} from "./measurement.ts";
import { MARGIN_MS, SearchRule } from "./search-rule.ts";

const TICK_INTERVAL_MS = 100;
/** A search that has finished this soon after its first dial takes samples for SETTLE_DURATION_MS more. */
const MAX_SETTLE_TIME_MS = 1500;
const SETTLE_DURATION_MS = 150;
/** A search that follows a slower handshake starts before the first pings return. */
export const MIN_DISTANT_HANDSHAKE_MS = 200;

/** The result of searchSites. */
export interface SearchResult {
  /** The open connections that have an RTT, the current one included. */
  measurements: Map<Connection, Measurement>;
  hasMissedSite: boolean;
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
  return new Search(current, ranking, rule, startsEarly).runProbes();
}

/** Without a map, a search follows the lists in each Hello. */
export async function decodeSiteMap(
  compressed?: Uint8Array<ArrayBuffer>,
): Promise<protocol.Site[]> {
  if (!compressed) return [];
  const stream = new Response(compressed).body!.pipeThrough(new DecompressionStream("gzip"));
  return protocol.SiteMap.decode(new Uint8Array(await new Response(stream).arrayBuffer())).sites;
}

class Search {
  private readonly controller = createSharedAbortController();
  private readonly finished = new Deferred();
  private readonly measurements = new Map<Connection, Measurement>();
  private readonly startedAt = performance.now();
  /** When the rule was last unfinished. */
  private activeAt = this.startedAt;

  constructor(
    private readonly current: Connection,
    private readonly ranking: SiteRanking,
    private readonly rule: SearchRule,
    private readonly startsEarly: boolean,
  ) {}

  async runProbes(): Promise<SearchResult> {
    const { current, measurements } = this;
    const timer = setInterval(() => this.startProbes(), TICK_INTERVAL_MS);
    try {
      this.measureConnection(current).catch(() => {});
      this.startProbes();
      await raceAbort(this.finished.promise, current.signal);
      return { measurements, hasMissedSite: this.rule.hasMissedSite };
    } catch (error) {
      for (const connection of measurements.keys()) connection.close();
      throw error;
    } finally {
      clearInterval(timer);
      this.controller.abort();
    }
  }

  private startProbes(): void {
    const { current } = this;
    const currentRttMs = this.measurements.get(current)?.rttMs;
    if (this.controller.signal.aborted || (currentRttMs === undefined && !this.startsEarly)) return;
    const now = performance.now();
    const { probes, isFinished } = this.rule.takeProbes(now - this.startedAt);
    for (const site of probes) void this.probeSite(restrictUrls(site, current.url));
    if (!isFinished || currentRttMs === undefined) return void (this.activeAt = now);
    const isSettled = now - this.activeAt >= SETTLE_DURATION_MS || currentRttMs <= MARGIN_MS;
    const isLate = current.handshakeMs + now - this.startedAt > MAX_SETTLE_TIME_MS;
    if (isSettled || isLate) this.finished.resolve();
  }

  private async probeSite(site: protocol.Site): Promise<void> {
    const { signal } = this.controller;
    let connection: Connection | undefined;
    try {
      connection = await dialSite(site, this.ranking, PROBE_TIMEOUT_MS, signal);
      if (connection.hello.site !== site.name) throw new Error("the URL leads to another site");
      this.rule.recordHello(site.name, connection.hello.sites, performance.now() - this.startedAt);
      const measured = this.measureConnection(connection);
      this.startProbes();
      await measured;
    } catch {
      if (signal.aborted && this.measurements.has(connection!)) return;
      connection?.close();
      this.measurements.delete(connection!);
      this.rule.recordFailure(site.name);
      this.startProbes();
    }
  }

  private measureConnection(connection: Connection): Promise<Measurement> {
    const measure = connection === this.current ? measureConnection : measureProbe;
    return measure(connection, this.controller.signal, (result) => {
      const hasChanged = result.rttMs !== this.measurements.get(connection)?.rttMs;
      this.measurements.set(connection, result);
      this.rule.recordRtt(connection.hello.site, result.rttMs);
      if (hasChanged) this.startProbes();
      return false;
    });
  }
}
