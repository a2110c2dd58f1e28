import { createDefaultStore } from "#platform";
import type * as Y from "yjs";
import { raceAbort } from "./async.ts";
import { fetchClusterUrls } from "./cluster-urls.ts";
import type { Connection } from "./connection.ts";
import { Connector } from "./connector.ts";
import type { EditStore, ExportedEdits } from "./edit-store.ts";
import { Emitter } from "./emitter.ts";
import { BivaneError, createRetryableError, hasErrorCode } from "./errors.ts";
import { watchChanges, type ChangeOptions, type ListOptions } from "./listing.ts";
import { encodeVersion } from "./history.ts";
import type { CopyOptions, VersionOptions, VersionSelector } from "./history.ts";
import { DEFAULT_RETURN_INTERVAL_MS } from "./nearer-site.ts";
import type * as protocol from "./protocol.ts";
import { Fencer, retryRequest, sendRequest } from "./requests.ts";
import type { CreateOptions, RequestOptions } from "./requests.ts";
import type { UploadOptions } from "./resend-job.ts";
import { ResidencyResolver } from "./residency.ts";
import type { SessionContext } from "./session-context.ts";
import type { SessionOptions } from "./session-types.ts";
import { Session } from "./session.ts";
import { SiteRanking, type Site } from "./sites.ts";
import { SnapshotRequest } from "./snapshot-request.ts";
import { StoredEdits } from "./stored-edits.ts";
import { validateSubject } from "./subject.ts";
import { getPageEnd } from "./subscription.ts";
import { fetchToken, RevocationPolicy, type TokenSource } from "./token.ts";
import * as validation from "./validation.ts";
import { decodeYDoc, recordUpdates } from "./ydoc.ts";
import { FollowingWebSocket } from "./yjs-websocket.ts";

const MAX_UINT32 = 2 ** 32 - 1;
/** Each stored batch of edits names its cluster by this many of the configured URLs. */
const MAX_STORED_URL_COUNT = 8;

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
  /**
   * Whether a client with a visible document keeps a second connection, to another failure domain. Without
   * it, a listener needs about 2 s instead of 0.3 s to leave a silent node. Default: true.
   */
  standby?: boolean;
  /** Required unless the nodes run without authentication. */
  getToken?: TokenSource;
  /** The user, who never changes: the "sub" of the tokens, or any name if they have none. `getToken` requires it. */
  subject?: string;
  /** Default: an IndexedDbEditStore in browsers, and null in Node. With null, pending edits end with the client. */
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
  /** No node accepted a connection, or stored edits could not be sent. The client tries again. */
  warning: Error;
}

/** The options of Client.read. */
export interface ReadOptions extends RequestOptions, VersionSelector {
  /** The last seq that the application already has. Default: 0. */
  after?: number;
  /** The most edits to return. Default: as many as fit a page. */
  limit?: number;
  /** The `historyId` of the page that this request follows. Another gives "history_changed". */
  historyId?: number;
  /** @deprecated Every read is linearizable, so this has no effect. */
  knownSeq?: number;
}

/** One connection to the fabric, with failover, for any number of documents. */
export class Client extends Emitter<ClientEvents> {
  private readonly context: SessionContext;
  private readonly ranking: SiteRanking;
  private readonly storedEdits: StoredEdits;

  /** Connects in the background. */
  constructor(options: ClientOptions) {
    super();
    const { urls = [], sites, documentId, getToken, store = createDefaultStore() } = options;
    const { subject, returnIntervalMs = DEFAULT_RETURN_INTERVAL_MS } = options;
    validation.validateInteger("returnIntervalMs", returnIntervalMs, 1);
    if (!Array.isArray(urls) || (sites ? urls.length > 0 : urls.length === 0)) {
      throw new BivaneError("invalid_request", "expected either urls, a non-empty array, or sites");
    }
    if (getToken && typeof subject !== "string") {
      const message = 'a client with getToken needs subject, the "sub" of the user\'s tokens';
      throw new BivaneError("invalid_request", message);
    }
    this.ranking = new SiteRanking(urls.map(validation.normalizeUrl), documentId);
    const connector = new Connector(this.ranking, returnIntervalMs, {
      handleConnect: (connection) => {
        void this.storedEdits.sendInBackground(connection.signal);
        this.emit("connect", getEndpoint(connection));
      },
      handleDisconnect: (error) => this.emit("disconnect", error),
      handleDialFailure: (error) => this.emit("warning", error),
    });
    connector.keepsStandby = options.standby ?? true;
    this.storedEdits = this.createStoredEdits(store, subject ?? "");
    this.context = {
      connector,
      fetchToken: async (id) => {
        const token = await fetchToken(getToken, id);
        validateSubject(token, this.context.subject);
        return token;
      },
      residencyResolver: new ResidencyResolver(this),
      subject: subject ?? "",
      storedEdits: this.storedEdits,
      urls: this.ranking.seedUrls.slice(0, MAX_STORED_URL_COUNT),
    };
    if (sites) this.setSites(sites);
  }

  /** Undefined while the client is disconnected. */
  get endpoint(): Endpoint | undefined {
    const { connection } = this.context.connector;
    return connection && !connection.closeReason ? getEndpoint(connection) : undefined;
  }

  /**
   * Returns a class for y-websocket's option WebSocketPolyfill. Its sockets go to the node that this client
   * uses, whatever host their URL has, and follow the client to another.
   */
  createYjsWebSocketClass(): typeof WebSocket {
    const { connector } = this.context;
    return class extends FollowingWebSocket {
      constructor(url: string, protocols?: string | string[]) {
        super(connector, url, protocols);
      }
    } as unknown as typeof WebSocket;
  }

  /** Opens a document, and creates it unless the session is read-only. No event is synchronous. */
  open(documentId: string, options: SessionOptions = {}): Session {
    return this.openSession(documentId, options, {});
  }

  /** @internal Like open, for a session whose context has `overrides`. */
  openSession(
    documentId: string,
    options: SessionOptions,
    overrides: Partial<SessionContext>,
  ): Session {
    this.context.connector.expediteReconnect();
    const session = new Session({ ...this.context, ...overrides }, documentId, options);
    if (!options.readOnly) this.ranking.documentId ??= documentId;
    return session;
  }

  /** Reads one page, linearizably. More edits exist if the page ends before its `seq`. */
  async read(documentId: string, options: ReadOptions = {}): Promise<protocol.Page> {
    const { after = 0, limit, historyId = 0 } = options;
    validation.validateInteger("after", after);
    validation.validateInteger("limit", limit ?? 0);
    validation.validateInteger("historyId", historyId);
    const read = { after, historyId, knownSeq: 0, limit: limit && Math.min(limit, MAX_UINT32) };
    const operation = { read: { ...read, ...encodeVersion(options) } };
    return (await this.runOperation(documentId, operation, options)).page!;
  }

  /** Reads at least every edit that was committed before the call, as one page. */
  async readAll(
    documentId: string,
    options: Omit<ReadOptions, "limit" | "knownSeq"> = {},
  ): Promise<protocol.Page> {
    const result = await this.read(documentId, options);
    let after = getPageEnd(result, options.after ?? 0);
    while (after < result.seq) {
      const page = await this.read(documentId, { ...options, after, historyId: result.historyId });
      after = getPageEnd(page, after);
      if (page.snapshot) Object.assign(result, { snapshot: page.snapshot, edits: [] });
      for (const edit of page.edits) result.edits.push(edit);
      // After a restore or a revival, the document can end before result.seq.
      result.seq = Math.max(Math.min(result.seq, page.seq), after);
    }
    return result;
  }

  /** Lists the document's versions, newest first. Needs the "history" permission. */
  async listVersions(
    documentId: string,
    options: VersionOptions = {},
  ): Promise<protocol.VersionPage> {
    const { before = 0, limit } = options;
    validation.validateInteger("before", before);
    validation.validateInteger("limit", limit ?? 1, 1);
    const listVersions = { before, limit: Math.min(limit ?? 0, MAX_UINT32) };
    const { versionPage } = await this.runOperation(documentId, { listVersions }, options);
    return versionPage ?? { versions: [], more: false };
  }

  /**
   * Creates `documentId` with the content of `sourceId`, atomically. It returns false if an earlier attempt or
   * call has made the same copy, and rejects with "already_exists" if the document has other content.
   */
  async copy(sourceId: string, documentId: string, options: CopyOptions = {}): Promise<boolean> {
    validation.validateDocumentId(sourceId);
    const { atSeq } = encodeVersion(options);
    const send: SendAttempt<protocol.Response> = async (connection, token, signal) => {
      const copy = { sourceId, atSeq, sourceToken: await this.context.fetchToken(sourceId) };
      return sendRequest(
        connection,
        { documentId, token, copy, residency: options.residency },
        signal,
      );
    };
    return (await this.runRequest(documentId, options, send)).created;
  }

  /** Returns a Yjs document, or an earlier version of it, as a Y.Doc that is connected to nothing. */
  async readYDoc(
    documentId: string,
    options: RequestOptions & VersionSelector = {},
  ): Promise<Y.Doc> {
    return decodeYDoc(await this.readAll(documentId, options));
  }

  /**
   * Calls `change` once with the present content of a Yjs document, stores its changes as one edit, and returns a
   * seq that includes them. It creates a missing document. Concurrent edits merge with it, as any in Yjs do.
   * What it writes into subdocuments follows in edits of those. After "outcome_unknown", a repetition may apply twice.
   */
  async updateYDoc(
    documentId: string,
    change: (doc: Y.Doc) => unknown,
    { signal, residency }: CreateOptions = {},
  ): Promise<number> {
    const page = await this.readAll(documentId, { signal }).catch((error: unknown) => {
      if (!hasErrorCode(error, "not_found")) throw error;
      return { seq: 0, historyId: 0, snapshot: undefined, edits: [] };
    });
    const doc = await decodeYDoc(page);
    const { update, subdocuments } = await recordUpdates(doc, change).finally(() => doc.destroy());
    for (const { guid } of subdocuments) validation.validateDocumentId(`${documentId}/${guid}`);
    const options = { signal, historyId: page.historyId, keepDeleted: false, residency };
    let seq: number | undefined;
    try {
      seq = update && (await this.uploadYjsUpdate(documentId, update, options));
      for (const { guid, update, keepDeleted } of subdocuments) {
        const id = `${documentId}/${guid}`;
        const label =
          residency ??
          (await this.context.residencyResolver.resolveSubdocument(id, documentId, signal));
        await this.uploadYjsUpdate(id, update, { signal, keepDeleted, residency: label });
      }
    } catch (cause) {
      // Another call would run `change` again, on content that may have its first result.
      if (!(cause instanceof BivaneError) || !(cause.retryable || seq)) throw cause;
      const message = `the change of "${documentId}" may have been stored: ${cause.message}`;
      throw new BivaneError("outcome_unknown", message, { cause, isOutcomeUnknown: true });
    }
    return seq ?? page.seq;
  }

  /** Creates the document if it does not exist, and reports whether this call created it. */
  async create(documentId: string, options: CreateOptions = {}): Promise<boolean> {
    const create = { creationId: generateCreationId() };
    const response = await this.runOperation(
      documentId,
      { create, residency: options.residency },
      options,
    );
    return response.created;
  }

  /**
   * Creates a document whose generated ID starts with `prefix`, and returns that ID. It is faster than
   * `create`. `getToken` is called with `prefix`. A retry may leave an empty document behind.
   */
  async createWithPrefix(prefix: string, options: CreateOptions = {}): Promise<string> {
    validation.validateIdPrefix(prefix);
    const request = {
      documentId: prefix,
      create: { generatesId: true },
      residency: options.residency,
    };
    const response = await this.retryAttempts(prefix, options, (connection, token, signal) =>
      sendRequest(connection, { ...request, token }, signal),
    );
    return response.documentId!;
  }

  /** Returns the next documents that `prefix` covers, in ID order. `getToken` is called with `prefix`. */
  async list(prefix: string, options: ListOptions = {}): Promise<protocol.DocumentList> {
    const { after = "", limit } = options;
    validation.validatePrefix("after", after);
    if (limit !== undefined) validation.validateListLimit(limit);
    const operation = { listDocuments: { after, limit: limit ?? 0 } };
    return (await this.runPrefixOperation(prefix, operation, options)).documentList!;
  }

  /**
   * Returns documents that `prefix` covers and that have changed since `cursor`, without waiting for any.
   * Without a cursor it selects every document. `getToken` is called with `prefix`.
   */
  async readChanges(prefix: string, options: ChangeOptions = {}): Promise<protocol.ChangePage> {
    const { cursor = "" } = options;
    validation.validateCursor(cursor);
    return (await this.runPrefixOperation(prefix, { readChanges: { cursor } }, options))
      .changePage!;
  }

  /** Yields each page of `readChanges` that has changes. Store a page's cursor after its changes have been handled. */
  watchChanges(prefix: string, options: ChangeOptions = {}): AsyncGenerator<protocol.ChangePage> {
    const readPage = (next: ChangeOptions) => this.readChanges(prefix, next);
    return watchChanges(readPage, options, this.context.connector.closeSignal);
  }

  /**
   * Ends the sessions of `subject` on the documents that `prefix` covers, and makes nodes refuse there every token
   * that `subject` has been issued so far. `getToken` is called with `prefix`, and must grant "admin" on it.
   */
  async revoke(subject: string, prefix: string, options: RequestOptions = {}): Promise<void> {
    validation.validateRevokedSubject(subject);
    await this.runPrefixOperation(prefix, { revoke: { subject } }, options);
  }

  /** Returns the document's owner and replicas, confirmed by the owner. */
  async locate(documentId: string, options: RequestOptions = {}): Promise<protocol.Location> {
    return (await this.runOperation(documentId, { locate: {} }, options)).location!;
  }

  /** @internal Returns Response.timeMs. */
  async fetchNodeTimeMs(documentId: string, options: RequestOptions): Promise<number | undefined> {
    return (await this.runOperation(documentId, { locate: {} }, options)).timeMs;
  }

  /** Moves the document to `site`. Needs the "admin" permission. */
  async move(
    documentId: string,
    site: string,
    options: RequestOptions = {},
  ): Promise<protocol.Location> {
    validation.validateSiteName(site);
    const fencer = new Fencer(documentId);
    const response = await this.runRequest(
      documentId,
      options,
      async (connection, token, signal) => {
        const fence = await fencer.fetchFence(connection, token, signal);
        return sendRequest(connection, { documentId, token, move: { site, fence } }, signal);
      },
    );
    return response.location!;
  }

  /** Erases the document. Its ID can never be used again. Needs the "admin" permission. */
  async delete(documentId: string, options: RequestOptions = {}): Promise<void> {
    await this.runOperation(documentId, { delete: {} }, options).catch((error: unknown) => {
      if (!hasErrorCode(error, "deleted")) throw error;
    });
    await this.storedEdits.eraseDocument(documentId);
  }

  /** Replaces the edits up to `seq` with `data`. Needs the "snapshot" permission. */
  async writeSnapshot(
    documentId: string,
    seq: number,
    data: Uint8Array,
    options: Pick<ReadOptions, "signal" | "historyId"> = {},
  ): Promise<void> {
    validation.validateInteger("seq", seq);
    validation.validateBytes(data, validation.MAX_DOCUMENT_BYTES, "document_too_large");
    let path = `/v1/docs/${encodeURIComponent(documentId)}/snapshot?seq=${seq}`;
    if (options.historyId) path += `&history_id=${encodeURIComponent(options.historyId)}`;
    const request = new SnapshotRequest(documentId, path, new Uint8Array(data));
    await this.runRequest(documentId, options, (connection, token, signal) =>
      request.sendAttempt(connection, token, signal),
    );
  }

  /** Has a node replace the edits of a Yjs document with a snapshot, and returns its size. */
  async compactYjsDocument(
    documentId: string,
    options: RequestOptions = {},
  ): Promise<{ snapshotBytes: number }> {
    const { snapshotBytes } = await this.runOperation(
      documentId,
      { compactYjsDocument: {} },
      options,
    );
    return { snapshotBytes };
  }

  /** @internal Stores the new part of a Yjs update of any size, atomically. Returns Response.seq. */
  async uploadYjsUpdate(
    documentId: string,
    update: Uint8Array,
    options: UploadOptions,
  ): Promise<number | undefined> {
    const { historyId = 0, keepDeleted, clientId = "", isDryRun, residency } = options;
    const { restoreCounterClient } = options;
    const storeYjsUpdate = { historyId, keepDeleted, clientId, isDryRun, restoreCounterClient };
    validation.validateBytes(update, validation.MAX_UPLOAD_BYTES, "document_too_large");
    const { seq } = await this.runRequest(documentId, options, (connection, token, signal) =>
      sendRequest(connection, { documentId, token, storeYjsUpdate, residency }, signal, update),
    );
    return seq;
  }

  /** Returns the user's unsaved edits that closed sessions have left, of `documentId` or of all documents. */
  async exportStoredEdits(documentId?: string): Promise<ExportedEdits[]> {
    const exported: ExportedEdits[] = [];
    await this.storedEdits.visitQueues(documentId, (id, { clientId, edits, metadata }) => {
      exported.push({ documentId: id, clientId, edits, isYjs: !!metadata?.yjs });
    });
    return exported;
  }

  /**
   * Deletes what exportStoredEdits returns, so that it is never sent. Close the sessions and providers first, because
   * an open one still sends the edits that it has taken. It also works after `close`, as at a sign-out.
   */
  discardStoredEdits(documentId?: string): Promise<void> {
    return this.storedEdits.visitQueues(documentId, (_, { queue }) => queue.deleteEdits(Infinity));
  }

  /** Reconnects to `sites`, nearest first, and ends discovery. Empty takes the client offline. */
  setSites(sites: Site[]): void {
    this.context.connector.setSites(sites.map(validation.normalizeSite));
    if (this.context.urls.length > 0) return;
    this.context.urls = this.ranking.sites
      .flatMap(({ urls }) => urls)
      .slice(0, MAX_STORED_URL_COUNT);
  }

  /** Reports that the device has woken or has another network. In a browser, the client notices that itself. */
  handleNetworkChange(): void {
    this.context.connector.handleNetworkChange();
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

  private createStoredEdits(store: EditStore | null, subject: string): StoredEdits {
    return new StoredEdits(store, {
      subject,
      fetchToken: (documentId) => this.context.fetchToken(documentId),
      listUrls: () => [...this.ranking.seedUrls, ...this.ranking.sites.flatMap(({ urls }) => urls)],
      fetchClusterUrls: async (signal) =>
        fetchClusterUrls((await this.context.connector.waitConnected(signal)).url, signal),
      openSession: (documentId, options, overrides) =>
        new Session({ ...this.context, ...overrides, storedEdits: undefined }, documentId, options),
      uploadYjsUpdate: (...parameters) => this.uploadYjsUpdate(...parameters),
      reportWarning: (error) => this.emit("warning", error),
    });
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

  private runPrefixOperation(
    prefix: string,
    operation: Partial<protocol.Request>,
    options: RequestOptions,
  ): Promise<protocol.Response> {
    validation.validatePrefix("prefix", prefix);
    return this.retryAttempts(prefix, options, (connection, token, signal) =>
      sendRequest(connection, { ...operation, documentId: prefix, token }, signal),
    );
  }

  private runRequest<T>(
    documentId: string,
    options: RequestOptions,
    send: SendAttempt<T>,
  ): Promise<T> {
    validation.validateDocumentId(documentId);
    return this.retryAttempts(documentId, options, send);
  }

  /** `runRequest` for a `documentId` that may be a prefix. */
  private retryAttempts<T>(
    documentId: string,
    options: RequestOptions,
    send: SendAttempt<T>,
  ): Promise<T> {
    const { connector } = this.context;
    const { closeSignal } = connector;
    const getToken = () => {
      connector.throwIfClosed();
      connector.expediteReconnect();
      return raceAbort(this.context.fetchToken(documentId), closeSignal);
    };
    const sendAttempt = async (token: string, signal: AbortSignal) => {
      const connection = await connector.waitConnected(signal);
      return send(connection, token, signal).catch((error: BivaneError) => {
        // The next attempt uses another connection, so this node's retryAfterMs does not apply.
        const hasLeftNode = error === connection.closeReason && error.retryable;
        throw hasLeftNode ? createRetryableError(error.code, error.message) : error;
      });
    };
    const policy = new RevocationPolicy();
    const attempt = (signal: AbortSignal) =>
      policy.sendWithToken(getToken, (token) => sendAttempt(token, signal), signal, closeSignal);
    const isTransferring = () => connector.connection?.isTransferring ?? false;
    return retryRequest(options, attempt, isTransferring, closeSignal);
  }
}

/** Returns a random safe integer. */
function generateCreationId(): number {
  return Number(crypto.getRandomValues(new BigUint64Array(1))[0]! >> 11n);
}

type SendAttempt<T> = (connection: Connection, token: string, signal: AbortSignal) => Promise<T>;

function getEndpoint({ hello, url }: Connection): Endpoint {
  return { site: hello.site, node: hello.node, url };
}
