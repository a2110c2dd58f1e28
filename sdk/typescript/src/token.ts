import { base64Decode } from "@bufbuild/protobuf/wire";
import { raceAbort, sleep } from "./async.ts";
import { Backoff } from "./backoff.ts";
import type { Connection } from "./connection.ts";
import { BivaneError, createRetryableError, hasErrorCode } from "./errors.ts";
import { validateToken } from "./validation.ts";

const TOKEN_TIMEOUT_MS = 10_000;

/** This exceeds the resolution of "iat", so the next token is issued later than a refused one. */
const REVOCATION_DELAY_MS = 1100;

/** A node answers these to an Open that it has not run. They say nothing of the next token if a node has accepted this one before. */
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
 * Decides when "token_revoked" ends a session or a request. A token may have been fetched before the revocation or in
 * its second, or be dated back by its issuer. So a refusal is final only if "iat" has not advanced since the last one.
 */
export class RevocationPolicy {
  private refusedIssueTime = -Infinity;

  /** Returns `error`, or a retryable copy if it refuses `token` and a later token may be valid. */
  convertError<T>(token: string, error: T): T | BivaneError {
    if (!hasErrorCode(error, "token_revoked")) return error;
    const issueTime = Number(readClaims(token).iat) || 0;
    if (issueTime <= this.refusedIssueTime) return error;
    this.refusedIssueTime = issueTime;
    const details = { ...error, retryable: true, retryAfterMs: REVOCATION_DELAY_MS };
    return new BivaneError(error.code, error.message, details);
  }

  /** Calls `send` with one token after another, until it succeeds or fails with another error than such a refusal. */
  async sendWithToken<T>(
    getToken: () => Promise<string>,
    send: (token: string) => Promise<T>,
    ...signals: AbortSignal[]
  ): Promise<T> {
    for (const backoff = new Backoff(); ;) {
      const token = await getToken();
      try {
        return await send(token);
      } catch (error) {
        if (this.convertError(token, error) === error) throw error;
        await sleep(backoff.takeDelayMs(REVOCATION_DELAY_MS), ...signals);
      }
    }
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
