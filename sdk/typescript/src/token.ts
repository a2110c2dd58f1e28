import { base64Decode } from "@bufbuild/protobuf/wire";
import { raceAbort } from "./async.ts";
import type { Connection } from "./connection.ts";
import { BivaneError, createRetryableError, hasErrorCode } from "./errors.ts";
import { validateToken } from "./validation.ts";

const TOKEN_TIMEOUT_MS = 10_000;

/** These refusals of a token are final, unless a node has accepted the same token before. */
export const UNUSABLE_TOKEN_CODES = ["token_invalid", "token_revoked"];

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

/**
 * Moves the client to another node if `error` calls `token` expired, and by the client's clock it is
 * not. The caller retries in either case, so a wrong clock at the client costs only reconnects.
 */
export function disputeExpiry(connection: Connection, token: string, error: unknown): void {
  if (hasErrorCode(error, "token_expired") && 1000 * Number(readClaims(token).exp) > Date.now()) {
    const message = `${connection.url} has refused a token that is not expired`;
    connection.onRefusal?.(createRetryableError("node_clock_wrong", message, error));
  }
}

/** Returns the claims of a JWT without verifying them, or none if it is malformed. */
export function readClaims(token: string): Record<string, unknown> {
  try {
    const payload = new TextDecoder().decode(base64Decode(token.split(".")[1] ?? ""));
    return { ...(JSON.parse(payload) as object) };
  } catch {
    return {};
  }
}
