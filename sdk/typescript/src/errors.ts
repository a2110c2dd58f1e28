import type * as protocol from "./protocol.ts";

/** A failure with a stable `code`, reported by a node or by this library. */
export class BivaneError extends Error {
  override readonly name = "BivaneError";
  /** The operation may succeed later. The library has already retried it. */
  readonly retryable: boolean;
  readonly retryAfterMs: number;
  /** The document's last seq, for "expected_seq_mismatch" and "snapshot_beyond_end". */
  readonly seq: number;
  /** For "client_seq_gap", "client_seq_reused" and "already_applied". */
  readonly nextClientSeq: number;
  /** The operation has ended without a final answer to some attempt, and may take effect. */
  readonly isOutcomeUnknown: boolean;

  constructor(
    readonly code: string,
    message: string,
    details: Partial<protocol.Error> & ErrorOptions & { isOutcomeUnknown?: boolean } = {},
  ) {
    super(message, details);
    this.retryable = details.retryable ?? false;
    this.retryAfterMs = details.retryAfterMs ?? 0;
    this.seq = details.seq ?? 0;
    this.nextClientSeq = details.nextClientSeq ?? 0;
    this.isOutcomeUnknown = details.isOutcomeUnknown ?? false;
  }
}

/** Converts an error that a node sent. */
export function decodeError(error: protocol.Error): BivaneError {
  return new BivaneError(error.code, error.message, error);
}

/** Returns a copy of a terminal `error` that follows an attempt without a final answer. */
export function markOutcomeUnknown(error: BivaneError): BivaneError {
  return new BivaneError(error.code, error.message, { ...error, isOutcomeUnknown: true });
}

/** Creates an error that the library retries. */
export function createRetryableError(code: string, message: string, cause?: unknown): BivaneError {
  return new BivaneError(code, message, { retryable: true, cause });
}

/** Describes the failure `cause` of an EditStore. */
export function createStoreError(cause: unknown): BivaneError {
  const message = `the store of pending edits failed: ${String(cause)}`;
  return new BivaneError("store_failed", message, { cause });
}

/** Reports whether `error` is a BivaneError with one of `codes`. */
export function hasErrorCode(error: unknown, ...codes: string[]): error is BivaneError {
  return error instanceof BivaneError && codes.includes(error.code);
}

/** Reports whether a new attempt, with a new token, may avoid `error`. */
export function isTransientError(error: unknown): error is BivaneError {
  return error instanceof BivaneError && (error.retryable || error.code === "token_expired");
}
