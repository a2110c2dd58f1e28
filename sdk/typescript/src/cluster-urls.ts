import { raceAbort } from "./async.ts";
import { Connection } from "./connection.ts";
import { decodeSiteMap } from "./discovery/search.ts";

const HANDSHAKE_TIMEOUT_MS = 20_000;

/** Returns the client URLs of every site that the node at `url` knows. Only a handshake lists them all. */
export async function fetchClusterUrls(url: string, signal: AbortSignal): Promise<string[]> {
  const connection = new Connection(url, HANDSHAKE_TIMEOUT_MS, "&map=1");
  await raceAbort(connection.opened.promise, signal).finally(() => connection.close());
  const { sites, siteMap } = connection.hello;
  const mappedSites = await decodeSiteMap(siteMap && new Uint8Array(siteMap));
  return [...sites, ...mappedSites].flatMap(({ urls }) => urls);
}
