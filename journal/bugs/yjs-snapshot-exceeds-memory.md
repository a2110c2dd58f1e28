# One Yjs snapshot takes a node above `memory_mb`

**Found by** a model acting as an independent tester, on separate processes. 6312968 has it too.

**Symptom.** A snapshot of 119 MiB with 6 million map entries took an idle node to 1,101 and 1,286 MiB, with a budget of 1,024 (I10). An opaque one of that size took 485 MiB.

**Cause.** By reading, `checkSnapshot` decodes before it reserves, the only holder of a class may reserve any size, and the plan and its edit have no reservation.
The body and its 6 million decoded structs take 360 MB, and the compaction and the plan each encode and decode the document again. One compaction of 104 MiB beside two other such documents has reached 1,071 MiB.

**Tried.** `Subtract` shared the structs of its input instead of copying them. The peaks were 994, 1,098 and 1,132 MiB, against 1,136 and 1,151, so that was undone. Refusing by an estimate
would refuse a valid snapshot for ever, which 6312968 accepts. A fix needs a check and a plan that stream the structs.

**Test.** `TestYjsSnapshotStaysWithinTheMemoryBudget` is expected to fail.

## Outcome

The check [reserves before it decodes](../decisions/memory-accountant.md), and needs less. The test passes, and that snapshot is still accepted with the default budget.
