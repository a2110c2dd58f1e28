import { raceAbort } from "./async.ts";
import { Connection } from "./connection.ts";
import type { BivaneError } from "./errors.ts";
import type { Site, SiteRanking } from "./sites.ts";

/** Resolves if the node at `url` answers. Only a platform that penalises failed WebSockets has one. */
export type ReachabilityCheck =
  ((url: string, timeoutMs: number, signal: AbortSignal) => Promise<void>) | undefined;

/** Resolves when `connection` has its Hello. After a failure or an abort, it is closed. */
export async function finishHandshake(
  connection: Connection,
  ranking: SiteRanking,
  signal: AbortSignal,
): Promise<Connection> {
  try {
    await raceAbort(connection.opened.promise, signal);
  } catch (error) {
    if (!signal.aborted) ranking.recordError(connection.url, error as BivaneError);
    connection.close();
    throw error;
  }
  ranking.takeSiteMap(connection.hello);
  return connection;
}

/** Connects to one node of `site` that has not failed recently. */
export async function dialSite(
  site: Site,
  ranking: SiteRanking,
  timeoutMs: number,
  signal: AbortSignal,
): Promise<Connection> {
  signal.throwIfAborted();
  const url = ranking.selectUrl(site);
  if (!url) throw new Error(`site "${site.name}" has no usable URL`);
  const connection = new Connection(url, timeoutMs, ranking.buildQuery(true));
  await finishHandshake(connection, ranking, signal);
  if (!connection.hello.isSlow) return connection;
  connection.close();
  throw new Error(`the network of the node at ${url} is slow`);
}
