import { addJitter } from "./backoff.ts";
import type { Connection } from "./connection.ts";
import type { BivaneError } from "./errors.ts";
import { selectNodeIndex } from "./node-index.ts";
import type * as protocol from "./protocol.ts";

/** How long a failure lowers the rank of a node. */
const PENALTY_DURATION_MS = 4000;
/** How many nodes a failover dials together. */
const RACE_WIDTH = 2;
/** The usual Preference.extraAttemptCount behind a load balancer. */
const BALANCED_ATTEMPT_COUNT = 3;
/** The longest time between two searches for the nearest site. */
export const SEARCH_INTERVAL_MS = 600_000;

/** The client URLs of one site. */
export interface Site {
  name: string;
  failureDomain?: string;
  /** One http or https base URL for each node. */
  urls: string[];
}

/**
 * The site that a client leaves only if it has failed. The client cannot tell that from a failure of
 * its own network, until another site answers while this one does not.
 */
export interface Preference {
  /** Absent before the first connection. */
  site?: string;
  urls: string[];
  /** How many more attempts a load balancer gets to choose a node that works. */
  extraAttemptCount: number;
  /** The site would refuse at once if it had failed, so a slow answer suggests that the client has travelled. */
  isRefusalExpected?: boolean;
}

/** Describes a DialRace. */
export interface DialPlan {
  /** How many attempts start at once. */
  firstCount: number;
  /** The expected RTT of the first attempt, which delays the second. */
  firstRttMs?: number;
  preference?: Preference;
  /** Until this resolves, only the preferred site is dialled: a crowd's abandoned handshakes would delay the standbys' answers. */
  standbyAnswer?: Promise<void>;
  /** For this long, only a failure starts a further attempt, unless something waits for the connection. */
  hedgeHoldMs?: number;
}

/** Ranks the known nodes by distance and by their recent failures. */
export class SiteRanking {
  /** Nearest first. */
  sites: Site[] = [];
  /** The last Hello.siteMap. */
  siteMap?: Uint8Array<ArrayBuffer>;
  private siteMapTime = 0;
  private readonly failureTimes = new Map<string, number>();
  /** By URL: the end of the delay that an overloaded node has asked for. */
  private readonly retryTimes = new Map<string, number>();
  /** By site name: the end of the time for which a busy site has sent the client away. */
  private readonly returnTimes = new Map<string, number>();

  constructor(
    public seedUrls: string[],
    public documentId?: string,
  ) {}

  get isAvoidingAnySite(): boolean {
    return performance.now() < Math.max(...this.returnTimes.values());
  }

  /** Reports whether `site` has sent the client away, for a time that has not ended. */
  isAvoided(site: Site): boolean {
    return performance.now() < (this.returnTimes.get(site.name) ?? 0);
  }

  /** Returns the index in `sites` of the site with the node `url` or with `name`, or -1. */
  findSiteIndex(url: string, name?: string): number {
    return this.sites.findIndex((site) => site.name === name || site.urls.includes(url));
  }

  /** Returns the parameter of a handshake that selects the lists in its Hello. */
  buildQuery(mayRenewSiteMap: boolean): string {
    if (this.seedUrls.length === 0) return "&sites=0";
    const isStale = mayRenewSiteMap && Date.now() - this.siteMapTime > SEARCH_INTERVAL_MS;
    return isStale || !this.siteMap ? "&map=1" : "";
  }

  takeSiteMap({ siteMap }: protocol.Hello): void {
    if (!siteMap) return;
    this.siteMap = new Uint8Array(siteMap);
    this.siteMapTime = Date.now();
  }

  /** Takes the sites from Hello, if the client has seeds. The preferred site stays first. */
  learnSites({ hello, url }: Connection): void {
    if (this.seedUrls.length === 0) return;
    const [preferred] = this.sites;
    const listed = hello.sites.map((site) => restrictUrls(site, url));
    this.sites = mergeSites(listed, this.sites);
    if (preferred) this.preferSite(listed.find(({ name }) => name === preferred.name) ?? preferred);
  }

  preferSite(site: Site): void {
    this.sites = [site, ...this.sites.filter(({ name }) => name !== site.name)];
  }

  /** Records that the node of `connection` has sent the client away, and returns the sites that have not. */
  avoidSite({ hello, url, avoidSiteMs }: Connection): Site[] {
    const now = performance.now();
    this.returnTimes.set(hello.site, now + avoidSiteMs);
    return this.sites.filter(
      ({ name, urls }) => (this.returnTimes.get(name) ?? 0) < now && !urls.includes(url),
    );
  }

  /** Seeds have no order, so they start together, unless an earlier search has found a site at `homeRttMs`. */
  planFirstDial(homeRttMs?: number): DialPlan {
    const hasSites = this.sites.length > 0;
    const urls = this.sites[0]?.urls ?? this.seedUrls;
    const preference = this.sites.length > 1 ? undefined : { urls, extraAttemptCount: 0 };
    return { firstCount: hasSites ? 1 : urls.length, firstRttMs: homeRttMs, preference };
  }

  /** Plans the replacement of a connection that has failed with the error `code`. */
  planFailover({ hello, url }: Connection, code: string): DialPlan {
    if (code === "site_isolated") return { firstCount: RACE_WIDTH };
    const [listed] = hello.sites;
    const isBalanced = listed && (listed.nodeCount !== undefined || !listed.urls.includes(url));
    const site = this.sites[this.findSiteIndex(url)];
    // The URL has worked, while those that its nodes advertise may be private.
    const urls = isBalanced || !site ? [url] : site.urls;
    // If the whole site is silent, each extra attempt delays the failover.
    const balancedCount = code === "node_silent" ? 1 : BALANCED_ATTEMPT_COUNT;
    const extraAttemptCount = isBalanced ? balancedCount : 0;
    const isRefusalExpected = listed && !isBalanced && code !== "node_silent";
    const preference = { site: hello.site, urls, extraAttemptCount, isRefusalExpected };
    return { firstCount: RACE_WIDTH, preference };
  }

  /** Like recordFailure, and obeys the retry hint of an overloaded node. */
  recordError(url: string, { code, retryAfterMs }: BivaneError): void {
    this.recordFailure(url, code);
    if (code === "overloaded")
      this.retryTimes.set(url, performance.now() + addJitter(retryAfterMs));
  }

  isOverloaded(url: string): boolean {
    return performance.now() < (this.retryTimes.get(url) ?? 0);
  }

  /** Records that the connection to `url` failed with the error `code`. */
  recordFailure(url: string, code: string): void {
    if (code === "connection_replaced") return;
    const site = code === "site_isolated" ? this.sites[this.findSiteIndex(url)] : undefined;
    for (const failedUrl of site?.urls ?? [url])
      this.failureTimes.set(failedUrl, performance.now());
  }

  /**
   * Returns one node of each site, nearest first, then the seeds, with recent failures last.
   * The first RACE_WIDTH span two failure domains if the sites do.
   */
  listUrls(): string[] {
    const sites = this.sites.filter((site) => this.selectUrl(site));
    const index = sites.findIndex((site) => site.failureDomain !== sites[0]?.failureDomain);
    if (index >= RACE_WIDTH) sites.splice(RACE_WIDTH - 1, 0, ...sites.splice(index, 1));
    const urls = [
      ...sites.flatMap((site) => this.selectUrl(site) ?? []),
      ...this.seedUrls.filter((url) => !this.hasFailed(url)),
      ...this.sites.flatMap((site) =>
        sites.includes(site) ? [] : (selectRandomUrl(site.urls) ?? []),
      ),
      ...this.seedUrls,
    ];
    return [...new Set(urls)];
  }

  /** Returns a node of `site` that has not failed recently: that of the document, or a random one. */
  selectUrl(site: Site): string | undefined {
    const documentUrl = this.findDocumentUrl(site);
    if (documentUrl && !this.hasFailed(documentUrl)) return documentUrl;
    return selectRandomUrl(site.urls.filter((url) => !this.hasFailed(url)));
  }

  /** Returns the node of `site` that routes the main document, if there is one. */
  findDocumentUrl({ urls }: Site): string | undefined {
    return this.documentId ? urls[selectNodeIndex(this.documentId, urls.length)] : undefined;
  }

  /** Reports whether `site` has a node that has not failed recently, and has not sent the client away. */
  isUsable(site: Site): boolean {
    return !this.isAvoided(site) && this.selectUrl(site) !== undefined;
  }

  hasFailed(url: string): boolean {
    return performance.now() - (this.failureTimes.get(url) ?? -Infinity) < PENALTY_DURATION_MS;
  }
}

/** Drops the URLs without TLS if `sourceUrl` has it, so that such a client never sends tokens in the clear. */
export function restrictUrls(site: protocol.Site, sourceUrl: string): protocol.Site {
  const scheme = sourceUrl.startsWith("https:") ? /^https:/ : /^https?:/;
  return { ...site, urls: site.urls.filter((url) => scheme.test(url)) };
}

function selectRandomUrl(urls: string[]): string | undefined {
  return urls[Math.floor(Math.random() * urls.length)];
}

/** Never shortens the known list, because a node that is still joining may list few sites. */
export function mergeSites(listed: readonly Site[], known: readonly Site[]): Site[] {
  const omitted = known.filter((site) => !listed.some(({ name }) => name === site.name));
  return [...listed, ...omitted].slice(0, Math.max(listed.length, known.length));
}
