/** Checks that need no connection, so that bad input fails at the call, also offline. */
import { BivaneError } from "./errors.ts";
import type { Site } from "./sites.ts";

export const MAX_ID_BYTES = 256;
export const MAX_EDIT_BYTES = 4 << 20;
export const MAX_DOCUMENT_BYTES = 128 << 20;
/** A Yjs update may be larger than its document, which holds it after a compaction. */
export const MAX_UPLOAD_BYTES = 192 << 20;
export const MAX_PRESENCE_BYTES = 16 << 10;
export const MAX_BROADCAST_BYTES = 64 << 10;
const MAX_TOKEN_BYTES = 8 << 10;
const MAX_CURSOR_BYTES = 16 << 10;
const MAX_LISTED_DOCUMENTS = 1000;

const textEncoder = new TextEncoder();

function isValidId(id: unknown): boolean {
  // An unpaired surrogate has no UTF-8 encoding, so two such IDs would become equal.
  if (typeof id !== "string" || /\p{Surrogate}/u.test(id)) return false;
  return id !== "" && textEncoder.encode(id).length <= MAX_ID_BYTES;
}

/** Throws "invalid_document_id" unless `documentId` can name a document. */
export function validateDocumentId(documentId: string): void {
  if (isValidId(documentId) && documentId !== "." && documentId !== "..") return;
  throw new BivaneError(
    "invalid_document_id",
    `documentId must be 1 to ${MAX_ID_BYTES} bytes of UTF-8, other than "." and ".."`,
  );
}

const GENERATED_ID_BYTES = 26;

/** Throws "invalid_document_id" unless a generated document ID can start with `prefix`. */
export function validateIdPrefix(prefix: string): void {
  if (typeof prefix === "string" && isValidId(prefix + "A".repeat(GENERATED_ID_BYTES))) return;
  throw new BivaneError(
    "invalid_document_id",
    `prefix must be up to ${MAX_ID_BYTES - GENERATED_ID_BYTES} bytes of UTF-8`,
  );
}

/** Throws "invalid_request" unless the parameter `name` is empty or could start a document ID. */
export function validatePrefix(name: string, value: string): void {
  if (value === "" || isValidId(value)) return;
  throw new BivaneError("invalid_request", `${name} must be up to ${MAX_ID_BYTES} bytes of UTF-8`);
}

/** Throws "invalid_request" unless a listing can have `limit` documents. */
export function validateListLimit(limit: number): void {
  if (Number.isInteger(limit) && limit >= 1 && limit <= MAX_LISTED_DOCUMENTS) return;
  throw new BivaneError(
    "invalid_request",
    `limit is ${limit}, expected an integer from 1 to ${MAX_LISTED_DOCUMENTS}`,
  );
}

/** Throws "invalid_cursor" unless `cursor` can be sent. */
export function validateCursor(cursor: string): void {
  if (typeof cursor === "string" && cursor.length <= MAX_CURSOR_BYTES) return;
  throw new BivaneError("invalid_cursor", "the cursor is damaged; start again without one");
}

/** Throws "invalid_client_id" unless `clientId` can name a client. */
export function validateClientId(clientId: string): void {
  if (isValidId(clientId)) return;
  throw new BivaneError(
    "invalid_client_id",
    `clientId must be 1 to ${MAX_ID_BYTES} bytes of UTF-8`,
  );
}

/** Throws "invalid_request" unless `subject` can be revoked. */
export function validateRevokedSubject(subject: string): void {
  if (isValidId(subject)) return;
  throw new BivaneError("invalid_request", `subject must be 1 to ${MAX_ID_BYTES} bytes of UTF-8`);
}

/** Throws "invalid_request" unless `site` can name a site. */
export function validateSiteName(site: string): void {
  if (isValidId(site)) return;
  throw new BivaneError("invalid_request", `site must be 1 to ${MAX_ID_BYTES} bytes of UTF-8`);
}

/** Throws "token_invalid" unless the result of getToken can be sent. A JWT is ASCII. */
export function validateToken(token: string): void {
  if (typeof token === "string" && token.length <= MAX_TOKEN_BYTES) return;
  const actual = typeof token === "string" ? `${token.length} characters` : typeof token;
  throw new BivaneError(
    "token_invalid",
    `getToken returned ${actual}, expected a string of at most ${MAX_TOKEN_BYTES} bytes`,
  );
}

/** Throws "invalid_request" unless the parameter `name` is an integer of at least `minimum`. */
export function validateInteger(name: string, value: number, minimum = 0): void {
  if (Number.isSafeInteger(value) && value >= minimum) return;
  throw new BivaneError(
    "invalid_request",
    `${name} is ${value}, expected an integer of at least ${minimum}`,
  );
}

/** Throws unless `data` is a Uint8Array; the error has `code` if it exceeds `maxBytes`. */
export function validateBytes(data: Uint8Array, maxBytes: number, code: string): void {
  if (data?.[Symbol.toStringTag] !== "Uint8Array") {
    throw new BivaneError("invalid_request", "data must be a Uint8Array");
  }
  if (data.length > maxBytes) {
    throw new BivaneError(code, `data has ${data.length} bytes, above the limit of ${maxBytes}`);
  }
}

/** URL.canParse needs Chrome 120. */
function isUrl(url: string): boolean {
  try {
    return !!new URL(url);
  } catch {
    return false;
  }
}

/** Returns the http or https base `url` without a trailing slash. */
export function normalizeUrl(url: string): string {
  if (!isUrl(url) || !/^https?:\/\/[^?#]+$/.test(url)) {
    throw new BivaneError("invalid_request", `url is "${url}", expected an http or https base URL`);
  }
  return url.replace(/\/$/, "");
}

/** Returns a copy of `site` with normalized URLs, of which it must have at least one. */
export function normalizeSite(site: Site): Site {
  if (!site.urls?.length)
    throw new BivaneError("invalid_request", `site "${site.name}" has no urls`);
  return { ...site, urls: site.urls.map(normalizeUrl) };
}
