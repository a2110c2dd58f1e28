/** Listings and the change feed. */
import { sleep } from "./async.ts";
import type { ChangePage } from "./protocol.ts";
import type { RequestOptions } from "./requests.ts";

/** Separates the polls of a consumer that has caught up. Each poll asks every home shard. */
const POLL_INTERVAL_MS = 2000;

/** Selects a page of a listing. */
export interface ListOptions extends RequestOptions {
  /** The last ID that the application already has. */
  after?: string;
  /** The most documents to return, up to the default of 1,000. */
  limit?: number;
}

/** Selects a page of the change feed. */
export interface ChangeOptions extends RequestOptions {
  /** From the last page for the same prefix. */
  cursor?: string;
}

/** Polls `readPage` until a terminal error or an abort. An outage of any length only delays the next page. */
export async function* watchChanges(
  readPage: (options: ChangeOptions) => Promise<ChangePage>,
  { cursor, signal = new AbortController().signal }: ChangeOptions,
  closeSignal: AbortSignal,
): AsyncGenerator<ChangePage> {
  for (;;) {
    const page = await readPage({ cursor, signal });
    if (page.changes.length > 0) yield page;
    cursor = page.cursor;
    if (!page.more) await sleep(POLL_INTERVAL_MS, signal, closeSignal);
  }
}
