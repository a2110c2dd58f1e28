/** The options and results of the requests for a document's history. */
import { BivaneError } from "./errors.ts";
import type * as protocol from "./protocol.ts";
import type { CreateOptions, RequestOptions } from "./requests.ts";
import { validateInteger } from "./validation.ts";

/** Selects the document as it was. Either option needs the "history" permission. */
export interface VersionSelector {
  atSeq?: number;
  atTime?: Date;
}

/** The options of Client.listVersions. */
export interface VersionOptions extends RequestOptions {
  /** The `seq` of the last version of the previous page. */
  before?: number;
  /** The most versions to return. Default: 100. */
  limit?: number;
}

/** The options of Client.copy. */
export interface CopyOptions extends CreateOptions, Pick<VersionSelector, "atSeq"> {}

/** Validates `selector`, and returns it as fields of a request. */
export function encodeVersion(
  selector: VersionSelector,
): Pick<protocol.Read, "atSeq" | "atTimeMs"> {
  const { atSeq, atTime } = selector;
  validateInteger("atSeq", atSeq ?? 0);
  if (atTime !== undefined && !(atTime instanceof Date && Number.isFinite(atTime.getTime()))) {
    throw new BivaneError("invalid_request", `atTime is ${String(atTime)}; expected a valid Date`);
  }
  return { atSeq, atTimeMs: atTime?.getTime() };
}
