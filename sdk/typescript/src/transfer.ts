/** A transfer without progress for this long has stalled. */
export const STALL_TIMEOUT_MS = 5000;
/** Smaller data passes 1 Mbit/s before a ping is overdue. */
const MIN_TRANSFER_BYTES = 16 << 10;
/** A quicker download is no transfer once it has ended, so that a busy client still fails over quickly. */
const MIN_DOWNLOAD_DURATION_MS = 100;

/** Tracks the large messages of a connection, which would start again on another one. */
export class TransferTracker {
  private downloadStartedAt?: number;
  private uploadCount = 0;
  /** Covers the gaps between the messages of a slow transfer, and the wait for its answer. */
  private progressAt = -Infinity;
  /** Covers a large Append until the node reports progress or a result. */
  private appendSentAt = -Infinity;

  get isActive(): boolean {
    const idleMs = performance.now() - Math.max(this.progressAt, this.appendSentAt);
    return (
      this.downloadStartedAt !== undefined || this.uploadCount > 0 || idleMs < STALL_TIMEOUT_MS
    );
  }

  recordProgress(): void {
    this.progressAt = performance.now();
  }

  /** Records the arrival of a part of a frame. */
  recordPart(hasIncompleteMessage: boolean): void {
    const now = performance.now();
    const startedAt = this.downloadStartedAt ?? now;
    if (now - startedAt > MIN_DOWNLOAD_DURATION_MS) this.recordProgress();
    this.downloadStartedAt = hasIncompleteMessage ? startedAt : undefined;
  }

  recordAppend(byteCount: number): void {
    if (byteCount > MIN_TRANSFER_BYTES) this.appendSentAt = performance.now();
  }

  recordAppendResult(): void {
    this.appendSentAt = -Infinity;
  }

  /** Counts an HTTP request with a body of `byteCount` bytes until it settles. The node ends it if it stalls. */
  async trackUpload<T>(byteCount: number, upload: Promise<T>): Promise<T> {
    if (byteCount <= MIN_TRANSFER_BYTES) return upload;
    this.uploadCount++;
    return upload.finally(() => this.uploadCount--);
  }
}
