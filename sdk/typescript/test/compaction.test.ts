import { setImmediate } from "node:timers/promises";
import { expect, test } from "vitest";
import { CompactionTrigger } from "../src/yjs/compaction.ts";

test.each([
  [1000, 64],
  [1_000_000, 8],
  [100_000_000, 2],
])(
  "128,000 keystrokes rewrite a snapshot of %i bytes %i times",
  async (snapshotBytes, expected) => {
    let compactionCount = 0;
    const compactDocument = () => {
      compactionCount++;
      return Promise.resolve({ snapshotBytes });
    };
    const trigger = new CompactionTrigger(compactDocument, () => expect.unreachable());
    trigger.snapshotBytes = snapshotBytes;
    for (let seq = 1; seq <= 128_000; seq++) {
      trigger.recordEdit(30);
      trigger.recordAck(seq);
      if (seq % 1000 === 0) await setImmediate();
    }
    expect(compactionCount).toBe(expected);
  },
);
