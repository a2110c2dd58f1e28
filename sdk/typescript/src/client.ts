import { createDefaultStore } from "#platform";
import type { Connection } from "./connection.ts";
import { Connector } from "./connector.ts";
import type { EditStore } from "./edit-store.ts";
import { Emitter } from "./emitter.ts";
import { BivaneError, createRetryableError, hasErrorCode } from "./errors.ts";
import type * as protocol from "./protocol.ts";
import { retryRequest, sendHttpRequest, sendRequest, type RequestOptions } from "./requests.ts";
import type { SessionOptions } from "./session-types.ts";
import { Session, type SessionContext } from "./session.ts";
import { SiteRanking, type Site } from "./sites.ts";
import { getPageEnd } from "./subscription.ts";
import { fetchToken, type TokenSource } from "./token.ts";
import * as validation from "./validation.ts";

const MAX_UINT32 = 2 ** 32 - 1;
const DEFAULT_RETURN_INTERVAL_MS = 30_000;

/** The options of a Client. Exactly one of `urls` and `sites` is required. */
export interface ClientOptions {
  /** Client URLs of some nodes. The client discovers other sites and measures which is nearest. */
  urls?: string[];
  /** The only sites to use, nearest first. Empty starts offline. */
  sites?: Site[];
  /** Within a site, the client prefers this document's node. Default: the first that it edits. */
  documentId?: string;
  /** The longest delay before the client tries to return to a nearer site. Default: 30 s. */
  returnIntervalMs?: number;
  /** Required unless the nodes run without authentication. */
  getToken?: TokenSource;
  /** Default: an IndexedDbEditStore in browsers, and null, which is memory only, in Node. */
  store?: EditStore | null;
}

/** The node that a client is connected to. */
export interface Endpoint {
  site: string;
  node: string;
  url: string;
}

/** The events of a Client. */
export interface ClientEvents {
  connect: Endpoint;
  /** The connection ended. The client reconnects by itself. */
  disconnect: BivaneError;
  /** No known node accepted a connection. The client tries again with backoff. */
  warning: Error;
}

/** The options of Client.read. */
export interface ReadOptions extends RequestOptions {
  /** The last seq that the application already has. Default: 0. */
  after?: number;
  /** The most edits to return. Default: as many as fit a page. */
  limit?: number;
  /** The `seq` of a page that this read continues. It is faster, and need not be linearizable. */
  knownSeq?: number;
}

/** One connection to the fabric, with failover, for any number of documents. */
export class Client extends Emitter<ClientEvents> {
  private readonly context: SessionContext;
  private readonly ranking: SiteRanking;

  /** Connects in the background. */
  constructor(options: ClientOptions) {
    super();
    const { urls = [], sites, documentId, getToken, store = createDefaultStore() } = options;
    const { returnIntervalMs = DEFAULT_RETURN_INTERVAL_MS } = options;
    validation.validateInteger("returnIntervalMs", returnIntervalMs, 1);
    if (!Array.isArray(urls) || (sites ? urls.length > 0 : urls.length === 0)) {
      throw new BivaneError("invalid_request", "expected either urls, a non-empty array, or sites");
    }
    this.ranking = new SiteRanking(urls.map(validation.normalizeUrl), documentId);
    const connector = new Connector(this.ranking, returnIntervalMs, {
      handleConnect: (connection) => this.emit("connect", getEndpoint(connection)),
      handleDisconnect: (error) => this.emit("disconnect", error),
      handleDialFailure: (error) => this.emit("warning", error),
    });
    this.context = { connector, getToken, store };
    if (sites) this.setSites(sites);
  }

  /** Undefined while the client is disconnected. */
  get endpoint(): Endpoint | undefined {
    const { connection } = this.context.connector;
    return connection && !connection.closeReason ? getEndpoint(connection) : undefined;
  }

  /** Opens a document, and creates it unless the session is read-only. No event is synchronous. */
  open(documentId: string, options: SessionOptions = {}): Session {
    this.context.connector.expediteReconnect();
    const session = new Session(this.context, documentId, options);
    if (!options.readOnly) this.ranking.documentId ??= documentId;
    return session;
  }

  /** Reads one page, linearizably. More edits exist if the page ends before its `seq`. */
  async read(documentId: string, options: ReadOptions = {}): Promise<protocol.Page> {
    const { after = 0, limit, knownSeq = 0 } = options;
    validation.validateInteger("after", after);
    validation.validateInteger("limit", limit ?? 0);
    validation.validateInteger("knownSeq", knownSeq);
    const read = { after, knownSeq, historyId: 0, limit: limit && Math.min(limit, MAX_UINT32) };
    return (await this.runOperation(documentId, { read }, options)).page!;
  }

  /** Reads at least every edit that was committed before the call, as one page. */
  async readAll(
    documentId: string,
    options: Omit<ReadOptions, "limit" | "knownSeq"> = {},
  ): Promise<protocol.Page> {
    const result = await this.read(documentId, options);
    let after = getPageEnd(result, options.after ?? 0);
    while (after < result.seq) {
      const page = await this.read(documentId, { ...options, after, knownSeq: result.seq });
      after = getPageEnd(page, after);
      if (page.snapshot) Object.assign(result, { snapshot: page.snapshot, edits: [] });
      for (const edit of page.edits) result.edits.push(edit);
      // After a restore or a revival, the document can end before result.seq.
      result.seq = Math.max(Math.min(result.seq, page.seq), after);
    }
    return result;
  }

  /** Creates the document if it does not exist, and reports whether this request created it. */
  async create(documentId: string, options: RequestOptions = {}): Promise<boolean> {
    return (await this.runOperation(documentId, { create: {} }, options)).created;
  }

  /** Returns the document's owner and replicas, confirmed by the owner. */
  async locate(documentId: string, options: RequestOptions = {}): Promise<protocol.Location> {
    return (await this.runOperation(documentId, { locate: {} }, options)).location!;
  }

  /** Moves the document to `site`. Needs the "admin" permission. */
  async move(
    documentId: string,
    site: string,
    options: RequestOptions = {},
  ): Promise<protocol.Location> {
    validation.validateSiteName(site);
    return (await this.runOperation(documentId, { move: { site } }, options)).location!;
  }

  /** Erases the document. Its ID can never be used again. Needs the "admin" permission. */
  async delete(documentId: string, options: RequestOptions = {}): Promise<void> {
    await this.runOperation(documentId, { delete: {} }, options).catch((error: unknown) => {
      if (!hasErrorCode(error, "deleted")) throw error;
    });
  }

  /** Replaces the edits up to `seq` with `data`. Needs the "snapshot" permission. */
  async writeSnapshot(
    documentId: string,
    seq: number,
    data: Uint8Array,
    options: RequestOptions = {},
  ): Promise<void> {
    validation.validateInteger("seq", seq);
    validation.validateBytes(data, validation.MAX_DOCUMENT_BYTES, "document_too_large");
    const body = new Uint8Array(data);
    await this.runRequest(documentId, options, (connection, token, signal) => {
      const path = `/v1/docs/${encodeURIComponent(documentId)}/snapshot?seq=${seq}`;
      return sendHttpRequest(connection, { method: "PUT", path, token, body }, signal);
    });
  }

  /** Has a node replace the edits of a Yjs document with a snapshot. YjsProvider calls it. */
  async compactYjsDocument(documentId: string, options: RequestOptions = {}): Promise<void> {
    await this.runRequest(documentId, options, (connection, token, signal) => {
      const path = `/yjs/${encodeURIComponent(documentId)}`;
      return sendHttpRequest(connection, { method: "POST", path, token }, signal);
    });
  }

  /** Reconnects to `sites`, nearest first, and ends discovery. Empty takes the client offline. */
  setSites(sites: Site[]): void {
    this.context.connector.setSites(sites.map(validation.normalizeSite));
  }

  /** Resolves when the client is connected. */
  async waitConnected(options: RequestOptions = {}): Promise<Endpoint> {
    return getEndpoint(
      await retryRequest(options, (signal) => this.context.connector.waitConnected(signal)),
    );
  }

  /** Closes the connection, and ends every session and request with the code "closed". */
  close(): void {
    this.context.connector.close();
  }

  private runOperation(
    documentId: string,
    operation: Partial<protocol.Request>,
    options: RequestOptions,
  ): Promise<protocol.Response> {
    return this.runRequest(documentId, options, (connection, token, signal) =>
      sendRequest(connection, { ...operation, documentId, token }, signal),
    );
  }

  private runRequest<T>(
    documentId: string,
    options: RequestOptions,
    send: (connection: Connection, token: string, signal: AbortSignal) => Promise<T>,
  ): Promise<T> {
    validation.validateDocumentId(documentId);
    const { connector, getToken } = this.context;
    return retryRequest(options, async (signal) => {
      connector.throwIfClosed();
      connector.expediteReconnect();
      const token = await fetchToken(getToken, documentId);
      const connection = await connector.waitConnected(signal);
      return send(connection, token, signal).catch((error: BivaneError) => {
        // The next attempt uses another connection, so this node's retryAfterMs does not apply.
        const hasLeftNode = error === connection.closeReason && error.retryable;
        throw hasLeftNode ? createRetryableError(error.code, error.message) : error;
      });
    });
  }
}

function getEndpoint({ hello, url }: Connection): Endpoint {
  return { site: hello.site, node: hello.node, url };
}
