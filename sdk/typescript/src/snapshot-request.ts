import type { Connection } from "./connection.ts";
import { BivaneError, isTransientError } from "./errors.ts";
import { fetchLocation, sendHttpRequest } from "./requests.ts";

/**
 * Sends the attempts of one snapshot, and keeps them from taking effect after its result.
 *
 * A browser may repeat any attempt without telling its caller. `snapshot_index` excludes such a copy after a success.
 * `is_retry` also does so after a refusal, but interrupts the document's other snapshots and moves.
 */
export class SnapshotRequest {
  private lastFenceCount: number | undefined;
  /** That of the first attempt, so that a retry overwrites no snapshot that has followed it. */
  private snapshotIndex: number | undefined;
  private raisesFence = false;

  /** `path` has a query. */
  constructor(
    private readonly documentId: string,
    private readonly path: string,
    private readonly body: Uint8Array<ArrayBuffer>,
  ) {}

  async sendAttempt(connection: Connection, token: string, signal: AbortSignal): Promise<void> {
    const location = await fetchLocation(connection, this.documentId, token, signal);
    const fenceCount = location?.fenceCount ?? 0;
    const snapshotIndex = (this.snapshotIndex ??= location?.snapshotIndex);
    // A changed count already excludes the earlier attempts.
    this.raisesFence ||= snapshotIndex === undefined || fenceCount === this.lastFenceCount;
    this.lastFenceCount = fenceCount;
    let path = `${this.path}&fence_count=${fenceCount}`;
    if (this.raisesFence) path += "&is_retry=true";
    if (snapshotIndex !== undefined) path += `&snapshot_index=${snapshotIndex}`;
    try {
      await sendHttpRequest(connection, { method: "PUT", path, token, body: this.body }, signal);
    } catch (error) {
      const isRefusal =
        error instanceof BivaneError && !error.isOutcomeUnknown && !isTransientError(error);
      if (this.raisesFence || !isRefusal) throw error;
      this.raisesFence = true;
      await this.sendAttempt(connection, token, signal);
    }
  }
}
