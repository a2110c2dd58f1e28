# A follower with a slow disk exceeded `memory_mb`

Found by a model acting as an independent tester. Fixed for a hung disk. **Open for a slow disk, above all with a small budget.**

## Symptom

A follower with `memory_mb = 256` and delayed syncs received edits at up to 20 MiB/s. Its peak RSS, in MiB, with one run for each figure:

| sync delay | before | with the fix | with the attempt below too |
|---|---|---|---|
| 300 ms | 330 | 251 | 265 |
| 1.5 s | 846 | 328 | 249 |
| 60 s | 994 | 187 | 199 |

At the default of 1,024, a hung disk gave 1,050 before the fix and 651 with it. A delay of 1.5 s gives 981.

## Cause

A follower stores appends without admission. The log's queue had no bound, so the first limit was 256 MiB of sealed memtables,
and the node held several copies of each of their writes.

## Fix

A commit waits for the running sync while the queue exceeds a fourteenth of the runtime's memory, or 16 MiB if that is more.
The order and the content of writes and syncs are unchanged.

## Cost

A node with a hung disk blocks like a paused process after about 67 MiB of writes at the default budget, instead of about 320 MiB.

## Still open

Sealed memtables can take 256 MiB whatever the budget, when flushes are slower than the log. An attempt allowed only one. It still exceeded the budget
in one of three runs, and it blocks the event loop whenever a flush takes longer than the next memtable needs to fill, so it was not kept.

## Tests

`TestCommitWaitsForAHungSyncAtTheQueueLimit` in `internal/storage`. `TestMemtablesBehindASlowFlushFitASmallMemoryBudget` is expected to fail. It replaces a test on real processes, whose result varied.

That test read a process's RSS, so a pass proved nothing. `TestMemtablesBehindASlowFlushFitASmallMemoryBudget` in `internal/storage` replaced it: it holds the flushes, counts the bytes
that the store still accepts, and is expected to fail. A fix should also be measured with the RSS of a real follower, as above.

## Outcome

Memtables and their waiting ones are [shares of the budget](../decisions/memory-accountant.md). The test passes.
