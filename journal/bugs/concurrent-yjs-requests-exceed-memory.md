# Concurrent Yjs requests took a node to 3.4 times its `memory_mb`

**Found by** a model acting as an independent tester, on separate processes. 6312968 has it too.

**Symptom.** With a `memory_mb` of 1,024 and one document of map entries, the node's peak RSS broke I10:

| Document | Concurrent requests | Before | After |
|---|---|---|---|
| 5.6 MB | 200 `PATCH` | 3,499 MiB, 6 succeed | 449 MiB, 12 succeed |
| 5.6 MB | 200 `CompactYjsDocument` | 3,165 MiB, 5 succeed | 364 MiB, 9 succeed |
| 28 MB | 30 `PATCH` | 2,408 MiB, none succeeds | 837 MiB, 2 succeed |
| 0.84 MB | 900 `PATCH` | 955 MiB, about 100 succeed | 391 MiB, 104 succeed |

**Cause.** `loadHistory` decoded a page before it reserved anything, and kept that copy while it waited for the budget.

**Fix.** A request whose history may exceed 512 KiB of memory enters a queue before it decodes each page (`yjsocket/history_memory.go`). These
histories share a sixth of the budget. The oldest request never waits there, so one on a full document succeeds, and requests that
each hold part of a document cannot block each other. A `PATCH` releases its memory before it compacts a full document.

A second model tester found that the oldest request counted toward that sixth. One compaction of a large document that lost its quorum thus made an idle node
refuse 123 of 150 requests on documents of 100 KB. Leaving it out let smaller requests starve one on 120 MiB, as a third tester showed. It now counts only while it waits for the memory budget. The table was measured before this correction, which permits a sixth of the budget more.

**Cost.** Requests on large documents run a few at a time, also across documents, and get `overloaded` after a wait of 5 s. That includes the compaction before a read, and
a snapshot of an opaque document whose first edit exceeds 64 KiB. A request that has waited reads its page again.

**Tests.** `TestRequestsWithoutMemoryDoNotDecodeTheirDocument`, `TestOldestRequestLeavesTheWholeShareToOthers`, `TestYoungerRequestsWaitWhileTheOldestWaitsForTheBudget`.
