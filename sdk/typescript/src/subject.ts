import { BivaneError } from "./errors.ts";
import { readClaims } from "./token.ts";

/** A token, and the user that it was issued to. */
export interface Credentials {
  token: string;
  subject: string;
}

/** Returns the "sub" claim of the JWT `token` without verifying it, or "" if it has none. */
export function readSubject(token: string): string {
  const { sub } = readClaims(token);
  return typeof sub === "string" ? sub : "";
}

/** Reports whether the user `subject` may see and send edits that `author` wrote. */
export function canSendEdits(subject: string | undefined, author: string | undefined): boolean {
  return !author || author === subject;
}

/** Throws "permission_denied" unless a token of `subject` may carry edits that `author` wrote. */
export function validateSubject(subject: string, author: string | undefined): void {
  if (canSendEdits(subject, author)) return;
  throw new BivaneError(
    "permission_denied",
    "getToken returned a token for another subject than the session's user",
  );
}
