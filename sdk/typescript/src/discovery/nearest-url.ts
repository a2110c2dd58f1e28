import { DialRace } from "../dial-race.ts";
import { BivaneError } from "../errors.ts";
import { DEFAULT_RETURN_INTERVAL_MS } from "../nearer-site.ts";
import { retryRequest, type RequestOptions } from "../requests.ts";
import { SiteRanking } from "../sites.ts";
import { normalizeUrl } from "../validation.ts";
import { Locator } from "./locator.ts";

/** The options of findNearestUrl. */
export interface NearestUrlOptions extends RequestOptions {
  /** Within a site, this document's node is preferred. */
  documentId?: string;
}

/**
 * Returns the client URL of a node at the nearest site, for a y-websocket or HTTP client. `urls` are
 * the client URLs of any nodes. In a browser, a later call from the same network opens one connection.
 */
export async function findNearestUrl(
  urls: string[],
  options: NearestUrlOptions = {},
): Promise<string> {
  if (!Array.isArray(urls) || urls.length === 0) {
    throw new BivaneError("invalid_request", "urls must be a non-empty array");
  }
  const ranking = new SiteRanking(urls.map(normalizeUrl), options.documentId);
  const locator = new Locator(ranking, DEFAULT_RETURN_INTERVAL_MS);
  return retryRequest(options, async (signal) => {
    const first = await new DialRace(ranking, ranking.planFirstDial(locator.homeRttMs)).run(signal);
    const closeFirst = () => first.close();
    first.onSilence = closeFirst;
    signal.addEventListener("abort", closeFirst, { signal: first.signal });
    const nearest = (await locator.checkLocation(first).finally(closeFirst)) ?? first;
    nearest.close();
    return nearest.url;
  });
}
