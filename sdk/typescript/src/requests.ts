/** Operations outside a session. Each is safe to repeat. */
import { Deferred, raceAbort, sleep } from "./async.ts";
import { Backoff } from "./backoff.ts";
import type { Connection, Stream, StreamHandler } from "./connection.ts";
import {
  BivaneError,
  createRetryableError,
  decodeError,
  hasErrorCode,
  isTransientError,
  markOutcomeUnknown,
} from "./errors.ts";
import type * as protocol from "./protocol.ts";
import { disputeExpiry } from "./token.ts";

const REQUEST_TIMEOUT_MS = 30_000;
const TIMEOUT_EXTENSION_MS = 100;

/** The options of every request. */
export interface RequestOptions {
  /** Ends the retries. Without it, the request rejects with "timeout" after 30 s, unless a transfer makes progress. */
  signal?: AbortSignal;
}

/** The option of everything that may create a document. */
export interface ResidencyOption {
  /** A new document stays at the nodes with this label. One that exists without it gives "residency_conflict". */
  residency?: string;
}

/** The options of a request that may create a document. */
export interface CreateOptions extends RequestOptions, ResidencyOption {}

/** The default timeout of a request. It lets an attempt finish its transfer, and allows no further one. */
class RequestTimeout extends AbortController {
  private isOverdue = false;
  private timer = setTimeout(() => this.expire(), REQUEST_TIMEOUT_MS);

  constructor(private readonly isTransferring: () => boolean) {
    super();
  }

  /** A node that is still working on the request has made progress, so the timeout starts again. */
  handleFailedAttempt(error: unknown): void {
    if (hasErrorCode(error, "in_progress")) {
      this.stop();
      this.isOverdue = false;
      this.timer = setTimeout(() => this.expire(), REQUEST_TIMEOUT_MS);
    } else if (this.isOverdue) this.abort();
  }

  stop(): void {
    clearTimeout(this.timer);
  }

  private expire(): void {
    this.isOverdue = true;
    if (this.isTransferring()) this.timer = setTimeout(() => this.expire(), TIMEOUT_EXTENSION_MS);
    else this.abort();
  }
}

/**
 * Calls `attempt` with backoff until it succeeds, fails with a terminal error, or is aborted.
 * `closeSignal` ends a backoff, and its reason is then the terminal error.
 */
export async function retryRequest<T>(
  options: RequestOptions,
  attempt: (signal: AbortSignal) => Promise<T>,
  isTransferring = () => false,
  closeSignal = new AbortController().signal,
): Promise<T> {
  const timeout = new RequestTimeout(isTransferring);
  return runAttempts(options, timeout, attempt, closeSignal).finally(() => timeout.stop());
}

async function runAttempts<T>(
  options: RequestOptions,
  timeout: RequestTimeout,
  attempt: (signal: AbortSignal) => Promise<T>,
  closeSignal: AbortSignal,
): Promise<T> {
  const signal = options.signal ?? timeout.signal;
  const backoff = new Backoff();
  let lastError: BivaneError | undefined;
  while (!signal.aborted) {
    try {
      if (lastError) await sleep(backoff.takeDelayMs(lastError.retryAfterMs), signal, closeSignal);
      return await raceAbort(attempt(signal), signal);
    } catch (error) {
      if (isTransientError(error)) lastError = error;
      else if (signal.aborted) break;
      else throw lastError && error instanceof BivaneError ? markOutcomeUnknown(error) : error;
      timeout.handleFailedAttempt(error);
    }
  }
  options.signal?.throwIfAborted();
  const detail = lastError?.message ?? "no node answered";
  const details = { retryable: true, isOutcomeUnknown: true, cause: lastError };
  throw new BivaneError("timeout", `no result within ${REQUEST_TIMEOUT_MS} ms: ${detail}`, details);
}

/** Sends `request` once, with the `yjsUpdate` that it announces, if any. */
export async function sendRequest(
  connection: Connection,
  request: protocol.Request,
  signal: AbortSignal,
  yjsUpdate?: Uint8Array,
): Promise<protocol.Response> {
  signal.throwIfAborted();
  const result = new Deferred<protocol.Response>();
  const handler: StreamHandler = {
    handleMessage: ({ response }) => {
      if (response?.error) result.reject(decodeError(response.error));
      else if (response) result.resolve(response);
    },
    handleDisconnect: (error) => result.reject(markInterruption(error)),
    getExpectation: () => (request.read ? "download" : "answer"),
  };
  let stream: Stream | undefined;
  connection.throttle.scheduleCreditedRequest(() => {
    if (signal.aborted || connection.closeReason) return result.reject(connection.closeReason);
    stream = connection.openStream({ request }, handler);
    if (yjsUpdate) stream.send({ yjsUpdate });
  }, yjsUpdate !== undefined);
  result.promise.catch((error: unknown) => disputeExpiry(connection, request.token, error));
  return raceAbort(result.promise, signal).finally(() => stream?.release());
}

/** Returns the error of an attempt that was sent, and whose connection then closed with `reason`. */
function markInterruption(reason: BivaneError): BivaneError {
  return reason.retryable ? reason : markOutcomeUnknown(reason);
}

/** Returns the location for an attempt of a snapshot or move, or undefined if the document is missing. */
export async function fetchLocation(
  connection: Connection,
  documentId: string,
  token: string,
  signal: AbortSignal,
): Promise<protocol.Location | undefined> {
  const request = { documentId, token, locate: {} };
  const response = await sendRequest(connection, request, signal).catch((error: unknown) => {
    // The attempt itself finds out whether a missing document is a lost history.
    if (!hasErrorCode(error, "not_found")) throw error;
  });
  return response?.location;
}

/** Keeps the attempts of one move from taking effect after its result. */
export class Fencer {
  private hasAttempt = false;

  constructor(private readonly documentId: string) {}

  /** Returns the fence for the next attempt. */
  async fetchFence(
    connection: Connection,
    token: string,
    signal: AbortSignal,
  ): Promise<protocol.Fence> {
    const location = await fetchLocation(connection, this.documentId, token, signal);
    const fence = { count: location?.fenceCount ?? 0, isRetry: this.hasAttempt };
    this.hasAttempt = true;
    return fence;
  }
}

/** A request to the HTTP API. */
export interface HttpRequest {
  method: string;
  path: string;
  token: string;
  body?: Uint8Array<ArrayBuffer>;
}

/** Sends a request once to the node of `connection`. It fails when that connection does. */
export async function sendHttpRequest(
  connection: Connection,
  { method, path, token, body }: HttpRequest,
  signal: AbortSignal,
): Promise<string> {
  const url = connection.url + path;
  const controller = new AbortController();
  const fetchResult = async () => {
    const headers: HeadersInit = token ? { Authorization: `Bearer ${token}` } : {};
    const response = await fetch(url, { method, headers, body, signal: controller.signal });
    const text = await response.text();
    if (!response.ok) throw decodeProblem(response, text);
    return text;
  };
  try {
    return await connection.transfer.trackUpload(
      body?.length ?? 0,
      raceAbort(raceAbort(fetchResult(), connection.signal), signal),
    );
  } catch (error) {
    disputeExpiry(connection, token, error);
    if (error instanceof BivaneError) {
      throw error === connection.closeReason ? markInterruption(error) : error;
    }
    throw createRetryableError(
      "connection_lost",
      `${method} ${url} failed: ${String(error)}`,
      error,
    );
  } finally {
    controller.abort();
  }
}

function decodeProblem({ url, status, headers }: Response, body: string): BivaneError {
  const retryable = status === 429 || status >= 500;
  if (!headers.get("Content-Type")?.startsWith("application/problem+json")) {
    return new BivaneError("invalid_response", `${url} returned status ${status}`, { retryable });
  }
  const problem = JSON.parse(body) as {
    code: string;
    detail: string;
    retry_after_ms?: number;
    seq?: number;
  };
  return new BivaneError(problem.code, problem.detail, {
    retryable,
    retryAfterMs: problem.retry_after_ms,
    seq: problem.seq,
  });
}
