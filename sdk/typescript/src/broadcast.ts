import { BivaneError } from "./errors.ts";
import type * as protocol from "./protocol.ts";
import { MAX_BROADCAST_BYTES, validateBytes } from "./validation.ts";

/** A message of another client of the document. */
export interface Broadcast {
  /** What the sender passed. A Hocuspocus client's stateless message is a string. */
  data: Uint8Array | string;
  /** The "sub" of the sender's token. */
  subject: string;
  clientId: string;
}

/** Throws unless `data` can be sent unchanged. */
export function encodeBroadcast(data: Uint8Array | string): protocol.Broadcast {
  const isText = typeof data === "string";
  if (isText && /\p{Surrogate}/u.test(data)) {
    throw new BivaneError("invalid_request", "data has an unpaired surrogate");
  }
  const bytes = isText ? new TextEncoder().encode(data) : data;
  validateBytes(bytes, MAX_BROADCAST_BYTES, "message_too_large");
  return { data: new Uint8Array(bytes), isText, clientId: "", subject: "" };
}

export function decodeBroadcast({
  data,
  isText,
  subject,
  clientId,
}: protocol.Broadcast): Broadcast {
  const decoded = isText
    ? new TextDecoder("utf-8", { ignoreBOM: true }).decode(data)
    : data.slice();
  return { data: decoded, subject, clientId };
}
