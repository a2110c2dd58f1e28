import type { BivaneError } from "../errors.ts";

/** The author of each edit whose seq is a multiple of this asks for a compaction. */
const MIN_EDIT_COUNT = 2000;
/** That interval doubles until the keystrokes in it are as large as the snapshot, or it is this. */
const MAX_EDIT_COUNT = 64_000;
const KEYSTROKE_BYTES = 64;
/** A provider also asks when it has stored half the size of the snapshot, within these limits. */
const MIN_EDIT_BYTES = 4 << 20;
const MAX_EDIT_BYTES = 16 << 20;

/** Decides when a provider asks a node to compact its document. One request runs at a time. */
export class CompactionTrigger {
  /** The size of the last known snapshot. A compaction rewrites all of it. */
  snapshotBytes = 0;
  private storedBytes = 0;
  private isDue = false;
  private isRunning = false;

  constructor(
    private readonly compactDocument: () => Promise<{ snapshotBytes: number }>,
    private readonly reportWarning: (error: BivaneError) => void,
  ) {}

  recordEdit(byteCount: number): void {
    this.storedBytes += byteCount;
    const limit = Math.min(Math.max(this.snapshotBytes / 2, MIN_EDIT_BYTES), MAX_EDIT_BYTES);
    if (this.storedBytes >= limit) this.requestCompaction();
  }

  recordAck(seq: number): void {
    let editCount = MIN_EDIT_COUNT;
    while (editCount < MAX_EDIT_COUNT && editCount * KEYSTROKE_BYTES < this.snapshotBytes) {
      editCount *= 2;
    }
    if (seq % editCount === 0) this.requestCompaction();
  }

  private requestCompaction(): void {
    this.storedBytes = 0;
    this.isDue = true;
    if (!this.isRunning) void this.runCompactions();
  }

  private async runCompactions(): Promise<void> {
    this.isRunning = true;
    while (this.isDue) {
      this.isDue = false;
      const result = await this.compactDocument().catch(this.reportWarning);
      this.snapshotBytes = result?.snapshotBytes ?? this.snapshotBytes;
    }
    this.isRunning = false;
  }
}
