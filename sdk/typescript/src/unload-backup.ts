import { fromBase64, toBase64 } from "lib0/buffer";
import type { PendingEdit } from "./outbox.ts";

/** localStorage holds about 5 MB for an origin, and the application needs some of that. */
const MAX_COPY_BYTES = 1 << 20;

type EncodedEdit = [clientSeq: number, base64Data: string, otherFields?: object];

/**
 * A browser aborts queued IndexedDB transactions when a page unloads. This class copies their
 * edits to localStorage, which is synchronous, and gives them to the next page.
 */
export class UnloadBackup<Key> {
  private readonly prefix: string;
  private readonly unwrittenBatches = new Map<Key, PendingEdit[]>();

  constructor(storeName: string) {
    this.prefix = `bivane:${JSON.stringify(storeName)}:`;
  }

  /** Copies `edits` if the page unloads before `write` settles. */
  async guardWrite(key: Key, edits: PendingEdit[], write: Promise<void>): Promise<void> {
    this.unwrittenBatches.set(key, edits);
    addEventListener("beforeunload", this.confirmUnload);
    addEventListener("pagehide", this.copyBatches);
    try {
      await write;
    } finally {
      this.unwrittenBatches.delete(key);
      if (this.unwrittenBatches.size === 0) {
        removeEventListener("beforeunload", this.confirmUnload);
        removeEventListener("pagehide", this.copyBatches);
      }
    }
  }

  /** Passes each copy to `writeEdits`, and then deletes it. */
  async restoreCopies(
    writeEdits: (key: Key, edits: PendingEdit[]) => Promise<void>,
  ): Promise<void> {
    // A worker has no localStorage.
    for (const name of Object.keys(globalThis.localStorage ?? {})) {
      const value = name.startsWith(this.prefix) && localStorage.getItem(name);
      if (!value) continue;
      const edits = (JSON.parse(value) as EncodedEdit[]).map(decodeEdit);
      await writeEdits(JSON.parse(name.slice(this.prefix.length)) as Key, edits);
      localStorage.removeItem(name);
    }
  }

  /** Edits that are too large to copy are written while the browser asks the user to confirm. */
  private readonly confirmUnload = (event: Event): void => {
    const edits = [...this.unwrittenBatches.values()].flat();
    const byteCount = edits.reduce((sum, { data }) => sum + data.length, 0);
    if (byteCount > MAX_COPY_BYTES) event.preventDefault();
  };

  private readonly copyBatches = (): void => {
    for (const [key, edits] of this.unwrittenBatches) {
      try {
        const name = this.prefix + JSON.stringify(key);
        localStorage.setItem(name, JSON.stringify(edits.map(encodeEdit)));
      } catch {
        // This batch exceeds the quota, and a later one may still fit.
      }
    }
  };
}

function encodeEdit({ clientSeq, data, ...otherFields }: PendingEdit): EncodedEdit {
  return [clientSeq, toBase64(data), otherFields];
}

function decodeEdit([clientSeq, data, otherFields]: EncodedEdit): PendingEdit {
  return { clientSeq, data: fromBase64(data), ...otherFields };
}
