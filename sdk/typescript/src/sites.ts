import { selectNodeIndex } from "./node-index.ts";

/** How long a failure lowers the rank of a node. */
const PENALTY_DURATION_MS = 4000;
/** How many nodes a failover dials together. */
export const RACE_WIDTH = 2;

/** The client URLs of one site. */
export interface Site {
  name: string;
  failureDomain?: string;
  /** One http or https base URL for each node. */
  urls: string[];
}

/** Ranks the known nodes by distance and by their recent failures. */
export class SiteRanking {
  /** Nearest first. */
  sites: Site[] = [];
  private readonly failureTimes = new Map<string, number>();

  constructor(
    public seedUrls: string[],
    public documentId?: string,
  ) {}

  /** Returns the index in `sites` of the site with the node `url`, or -1. */
  findSiteIndex(url: string): number {
    return this.sites.findIndex(({ urls }) => urls.includes(url));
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

  hasFailed(url: string): boolean {
    return performance.now() - (this.failureTimes.get(url) ?? -Infinity) < PENALTY_DURATION_MS;
  }
}

function selectRandomUrl(urls: string[]): string | undefined {
  return urls[Math.floor(Math.random() * urls.length)];
}

/** Never shortens the known list, because a node that has just started may list only itself. */
export function mergeSites(listed: readonly Site[], known: readonly Site[]): Site[] {
  const omitted = known.filter((site) => !listed.some(({ name }) => name === site.name));
  return [...listed, ...omitted].slice(0, Math.max(listed.length, known.length));
}
