import { Deferred, raceAbort, sleep } from "./async.ts";
import { Backoff } from "./backoff.ts";
import type { Command, Connection, Stream } from "./connection.ts";
import type { Connector } from "./connector.ts";
import { decodeError, hasErrorCode, isTransientError, type BivaneError } from "./errors.ts";
import type { Expectation } from "./liveness.ts";
import type * as protocol from "./protocol.ts";
import { disputeExpiry, RevocationPolicy, UNUSABLE_TOKEN_CODES } from "./token.ts";

/** The session that a SessionStream carries. */
export interface SessionStreamListener {
  fetchToken(): Promise<string>;
  /** Precedes the first Open, and is repeated after a failure. */
  prepareOpen(signal: AbortSignal): Promise<void>;
  buildOpen(hello: protocol.Hello): Omit<protocol.Open, "token" | "routeToken" | "suspectedSite">;
  getExpectation(): Expectation;
  hasPendingEdits(): boolean;
  /** An Open was sent. */
  handleAttach(limits: protocol.Limits): void;
  handleMessage(message: protocol.ServerMessage): void;
  /** The node has refused the token of the last Open, and has run no command of that stream. */
  handleRefusedOpen(): void;
  /** The stream of the last Open has ended. */
  handleDetach(): void;
  handleRetry(error: BivaneError): void;
  handleFailure(error: BivaneError): void;
}

/** Keeps a session open across connections, retryable errors and token expiry. */
export class SessionStream {
  private readonly controller = new AbortController();
  private readonly backoff = new Backoff();
  private stream?: Stream;
  /** The node of `stream` takes broadcasts. */
  private hasBroadcast = false;
  private sendOpen = () => {};
  private isPrepared = false;
  private token?: string;
  /** A node has accepted `token`, so a refusal may mean that its key was rotated since. */
  private wasTokenAccepted = false;
  private revocationPolicy = new RevocationPolicy();
  private routeToken: Uint8Array = new Uint8Array();

  constructor(
    private readonly connector: Connector,
    private readonly listener: SessionStreamListener,
  ) {
    connector.editors.add(listener);
    const handleFailure = (error: BivaneError) => listener.handleFailure(error);
    this.maintainStream().catch(handleFailure);
    // The stream may be waiting for a token or for a backoff when the client closes.
    const { closeSignal } = connector;
    const handleClose = () => handleFailure(closeSignal.reason as BivaneError);
    closeSignal.addEventListener("abort", handleClose);
    this.signal.addEventListener("abort", () =>
      closeSignal.removeEventListener("abort", handleClose),
    );
  }

  /** Sends `command`, or drops it if no Open is in effect. */
  send(command: Command): void {
    this.stream?.send(command);
  }

  /** Returns false if it drops `broadcast`. */
  sendBroadcast(broadcast: protocol.Broadcast): boolean {
    this.connector.expediteReconnect();
    if (!this.stream || !this.hasBroadcast) return false;
    this.connector.connection?.recordEdit();
    this.stream.send({ broadcast });
    return true;
  }

  /** Aborts when the stream is closed. */
  get signal(): AbortSignal {
    return this.controller.signal;
  }

  /** Shortens the wait for a connection and for a busy node, because the session has a new edit. */
  expediteOpen(): void {
    if (this.stream) return;
    this.connector.expediteReconnect();
    this.connector.connection?.throttle.expediteRequest(this.sendOpen);
  }

  close(reason: BivaneError): void {
    this.connector.editors.delete(this.listener);
    this.controller.abort(reason);
    this.send({ close: {} });
    this.detachStream();
  }

  private async maintainStream(): Promise<never> {
    const { signal } = this.controller;
    for (;;) {
      let connection: Connection | undefined;
      try {
        this.connector.throwIfClosed();
        this.token ??= await raceAbort(this.listener.fetchToken(), signal);
        if (!this.isPrepared) await this.listener.prepareOpen(signal);
        this.isPrepared = true;
        connection = await this.connector.waitConnected(signal, false);
        signal.throwIfAborted();
        await raceAbort(this.runStream(connection, this.token), signal);
      } catch (cause) {
        const newToken = this.wasTokenAccepted ? undefined : this.token;
        const error = newToken ? this.revocationPolicy.convertError(newToken, cause) : cause;
        const isTokenRefused = hasErrorCode(error, "token_expired", ...UNUSABLE_TOKEN_CODES);
        const isTokenStale = isTokenRefused && this.wasTokenAccepted;
        if (connection && this.token && !isTokenStale) disputeExpiry(connection, this.token, error);
        if (isTokenRefused) this.discardToken();
        if (isTokenStale) continue;
        if (!isTransientError(error)) throw error;
        // After a disconnect, the connector applies the backoff.
        if (error === connection?.closeReason) continue;
        this.listener.handleRetry(error);
        await sleep(this.backoff.takeDelayMs(error.retryAfterMs), signal);
      }
    }
  }

  /** Opens the session on `connection`, and rejects with the reason for which that stream ends. */
  private runStream(connection: Connection, token: string): Promise<never> {
    const ended = new Deferred<never>();
    this.sendOpen = () => {
      if (connection.closeReason) ended.reject(connection.closeReason);
      else if (!this.controller.signal.aborted) this.attachStream(connection, token, ended);
    };
    connection.throttle.scheduleRequest(this.sendOpen, this.listener.hasPendingEdits());
    return ended.promise;
  }

  private attachStream(connection: Connection, token: string, ended: Deferred<never>): void {
    const endStream = (error: BivaneError) => {
      this.detachStream();
      ended.reject(error);
    };
    const open = {
      ...this.listener.buildOpen(connection.hello),
      token,
      routeToken: this.routeToken,
      suspectedSite: this.connector.getSuspectedSite(),
      hasEdits: this.listener.hasPendingEdits() || undefined,
      provisional: this.connector.locator?.isDistantSeed(connection),
    };
    let isFirstMessage = true;
    const handleMessage = (message: protocol.ServerMessage) => {
      const error = message.closed && decodeError(message.closed);
      if (isFirstMessage && hasErrorCode(error, "permission_denied", ...UNUSABLE_TOKEN_CODES)) {
        this.listener.handleRefusedOpen();
      }
      isFirstMessage = false;
      if (error) endStream(error);
      else this.handleMessage(message);
    };
    this.stream = connection.openStream(
      { open },
      {
        handleMessage,
        handleDisconnect: endStream,
        getExpectation: () => this.listener.getExpectation(),
      },
    );
    this.hasBroadcast = !!connection.hello.hasBroadcast;
    this.listener.handleAttach(connection.hello.limits!);
  }

  private handleMessage(message: protocol.ServerMessage): void {
    if (message.opened) {
      this.wasTokenAccepted = true;
      this.revocationPolicy = new RevocationPolicy();
      this.backoff.reset();
    }
    if (message.routeToken) this.routeToken = message.routeToken.slice();
    else if (message.tokenExpiring) void this.refreshToken();
    else if (message.stalled) this.listener.handleRetry(decodeError(message.stalled));
    else this.listener.handleMessage(message);
  }

  /** If no attempt succeeds, the node ends the stream with "token_expired". */
  private async refreshToken(): Promise<void> {
    const stream = this.stream;
    const backoff = new Backoff();
    this.discardToken();
    while (this.stream === stream) {
      try {
        const token = await this.listener.fetchToken();
        if (this.stream !== stream) return;
        // RefreshToken has no answer, so the token counts as accepted.
        this.token = token;
        this.wasTokenAccepted = true;
        return this.send({ refreshToken: { token } });
      } catch (error) {
        if (!isTransientError(error)) return this.listener.handleFailure(error as BivaneError);
        if (this.stream !== stream) return;
        this.listener.handleRetry(error);
        await sleep(backoff.takeDelayMs(), this.controller.signal).catch(() => {});
      }
    }
  }

  private discardToken(): void {
    this.token = undefined;
    this.wasTokenAccepted = false;
  }

  private detachStream(): void {
    if (!this.stream) return;
    this.stream.release();
    this.stream = undefined;
    this.listener.handleDetach();
  }
}
