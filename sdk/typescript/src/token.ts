import { raceAbort } from "./async.ts";
import { BivaneError, createRetryableError } from "./errors.ts";
import { validateToken } from "./validation.ts";

const TOKEN_TIMEOUT_MS = 10_000;

/**
 * Returns a current JWT for `documentId`. A failure is retried with backoff, unless it is a
 * BivaneError that is not retryable.
 */
export type TokenSource = (documentId: string) => string | Promise<string>;

/** Calls `getToken` with a timeout, and converts its failure to a BivaneError. */
export async function fetchToken(
  getToken: TokenSource | undefined,
  documentId: string,
): Promise<string> {
  if (!getToken) return "";
  try {
    const token = await raceAbort(
      Promise.resolve(getToken(documentId)),
      AbortSignal.timeout(TOKEN_TIMEOUT_MS),
    );
    validateToken(token);
    return token.trim();
  } catch (error) {
    if (error instanceof BivaneError) throw error;
    throw createRetryableError("token_unavailable", `getToken failed: ${String(error)}`, error);
  }
}
