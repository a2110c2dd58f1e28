# Concurrent requests on large Yjs documents almost all failed

**Found by** a model acting as an independent tester, on separate processes. 6312968 has it too.

**Symptom.** Nine clients read, patched and compacted three documents of 104 MiB at one node. Of 114 requests 8 succeeded, and the others got 429 after up to 27 s (I10). One at a time, 29 of 32 succeeded.

**Cause.** The oldest request is exempt only from [the queue of histories](concurrent-yjs-requests-exceed-memory.md). It still needs the memory budget,
and younger requests kept their partial histories there while they waited for the oldest. It gave up after 5 s, and discarded its work.

**Fix.** While the oldest request waits for the budget, a younger one that holds a history is refused instead of waiting. The oldest one then fills the class Background, which
made 15% of the requests on a small document fail. So a request's first 64 KiB are never refused once it has been admitted.

| Three documents, 50 s | Successes before | after | Peak RSS in MiB before | after |
|---|---|---|---|---|
| 104 MiB | 1, 2 | 30, 33 | 990, 1,006 | 1,007, 1,052 |
| 38 MiB in 1.5 million entries | 1 | 80, of which 74 are reads | 866 | 1,007 |

With one request at a time on the same machine, 18 and 21 succeeded, and the peaks were 1,071 and 1,010 MiB.

**Cost.** Requests beyond that capacity still get 429, and sooner. A compaction that now finishes can take the node [slightly above `memory_mb`](yjs-snapshot-exceeds-memory.md), as it can alone.

**Tests.** `TestWaitingRequestDoesNotKeepMemoryFromTheOldest` and `TestSmallHistoryDoesNotWaitForTheMemoryOfALargeOne`.
