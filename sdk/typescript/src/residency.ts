/** Gives a new document the label of content that names none itself: that of stored edits, or of a subdocument's root. */
import { raceAbort, sleep } from "./async.ts";
import { Backoff } from "./backoff.ts";
import { createRetryableError, hasErrorCode, isTransientError } from "./errors.ts";
import type { Location } from "./protocol.ts";
import type { CreateOptions, RequestOptions } from "./requests.ts";

/** A root's own session creates it within these attempts, about 5 s, unless it has failed. */
const MAX_ROOT_LOOKUP_COUNT = 6;

/** What a ResidencyResolver uses of a Client. */
export interface ResidencyRequests {
  create(documentId: string, options: CreateOptions): Promise<boolean>;
  locate(documentId: string, options?: RequestOptions): Promise<Location>;
}

/** Creates documents with an inherited label. Unlike the option `residency`, such a label does not apply to one that exists. */
export class ResidencyResolver {
  /** By the ID of a root document, whose label never changes. A failed lookup is removed. */
  private readonly rootLabels = new Map<string, Promise<string | undefined>>();

  constructor(private readonly requests: ResidencyRequests) {}

  /** Creates `documentId` with `residency` unless it exists, and returns the label that it has. */
  async createDocument(
    documentId: string,
    residency: string,
    signal?: AbortSignal,
  ): Promise<string | undefined> {
    try {
      await this.requests.create(documentId, { residency, signal });
      return residency;
    } catch (error) {
      if (!hasErrorCode(error, "residency_conflict")) throw error;
      return this.requireDocument(documentId, error, signal);
    }
  }

  /**
   * Returns the label with which to write the subdocument `documentId`, which it creates if `rootId` has a label.
   * A new subdocument waits until its root exists, because the root's creation may still bring a label.
   */
  async resolveSubdocument(
    documentId: string,
    rootId: string,
    signal?: AbortSignal,
  ): Promise<string | undefined> {
    const backoff = new Backoff();
    for (let attemptCount = 0; attemptCount < MAX_ROOT_LOOKUP_COUNT; attemptCount++) {
      try {
        return await this.inheritLabel(documentId, rootId, signal);
      } catch (error) {
        if (!hasErrorCode(error, "not_found")) throw error;
      }
      await sleep(backoff.takeDelayMs(), ...(signal ? [signal] : []));
    }
    const message = `"${documentId}" cannot be created before its root "${rootId}"`;
    throw createRetryableError("not_found", message);
  }

  private async inheritLabel(
    documentId: string,
    rootId: string,
    signal?: AbortSignal,
  ): Promise<string | undefined> {
    let rootLabel: string | undefined;
    try {
      const lookup = this.fetchRootLabel(rootId);
      rootLabel = await (signal ? raceAbort(lookup, signal) : lookup);
    } catch (error) {
      if (signal?.aborted || isTransientError(error)) throw error;
      // A subdocument that exists outlasts its root, and the access to it.
      return this.requireDocument(documentId, error, signal);
    }
    return rootLabel && this.createDocument(documentId, rootLabel, signal);
  }

  /** Returns the label of `documentId`, and throws `refusal` if it does not exist. */
  private async requireDocument(
    documentId: string,
    refusal: unknown,
    signal?: AbortSignal,
  ): Promise<string | undefined> {
    try {
      return (await this.requests.locate(documentId, { signal })).residency;
    } catch (error) {
      throw hasErrorCode(error, "not_found") ? refusal : error;
    }
  }

  private fetchRootLabel(rootId: string): Promise<string | undefined> {
    let label = this.rootLabels.get(rootId);
    if (!label) {
      label = this.requests.locate(rootId).then(({ residency }) => residency);
      label.catch(() => this.rootLabels.delete(rootId));
      this.rootLabels.set(rootId, label);
    }
    return label;
  }
}
