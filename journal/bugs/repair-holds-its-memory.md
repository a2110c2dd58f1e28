# A repair held the memory that it needed

**Found by** an independent test.

**Symptom.** A follower crashed or returned empty, and 150,000 documents got one edit each. The repair stopped for good at two copies, and the owner refused every read
at 1,400 MiB. With one of three failure domains down or full, edited documents never left memory. With `memory_mb = 256`, the repair of an emptied node stalled without any client.

**Cause.** Five kinds of waiting work each kept a replica in memory, and none had a bound.

| work | how it kept the replica |
|---|---|
| A queued repair | It pinned it. Edited documents bypassed the queue's limit, and an impossible repair was queued again each second |
| A comparison that found a lost member | It woke the group, 1,024 a second, whether or not repairs kept up |
| A leader with a follower whose disk is full or hung | It waited for that follower |
| An owner with an unpublished record | It waited for the home shard |
| A queued upload, feed publication or deferred hint | Its callback referred to the replica, even after that was unloaded. A heap profile had about 70,000 replicas while 4,800 were loaded |

A full node then refused the state transfers and the registrations that would have ended the repairs.

**Fix.** [The decision](../decisions/memory-of-loaded-replicas.md) has the four rules.

**Cost.** An edited document that closes before its turn waits for the sweep of closed documents, which starts 25 s after a crash instead of 5 s.
A node that is over 81% full closes idle documents after 250 ms, and so loads them more often.

**Tests.** `TestNodeWithMoreDocumentsThanMemoryServesAndIsRepairedAfterAnyFault`, `TestRepairEndsOnNodesThatOtherWorkKeepsFull`, `TestDocumentsThatNoNodeCanRepairAreNotLoaded`,
`TestOwnersThatCannotPublishTheirRecordsLeaveMemory` and `TestQueuedDutyDoesNotRetainAnUnloadedReplica`.
