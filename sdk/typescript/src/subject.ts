import { BivaneError } from "./errors.ts";
import { readClaims } from "./token.ts";

/** Reports whether the user `subject` may see and send edits that `author` wrote. */
export function canSendEdits(subject: string, author: string | undefined): boolean {
  return !author || author === subject;
}

/** Throws "permission_denied" if the JWT `token` names another user than `subject`. It does not verify it. */
export function validateSubject(token: string, subject: string): void {
  const { sub } = readClaims(token);
  if (typeof sub !== "string" || sub === "" || sub === subject) return;
  throw new BivaneError(
    "permission_denied",
    "getToken returned a token for another subject than the client's: create a Client for each user",
  );
}
