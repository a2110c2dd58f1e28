# One Yjs snapshot takes a node above `memory_mb` (open)

**Found by** a model acting as an independent tester, on separate processes. 6312968 has it too.

**Symptom.** A snapshot of 119 MiB with 6 million map entries took an idle node to 1,101 and 1,286 MiB, with a budget of 1,024 (I10). An opaque one of that size took 485 MiB.

**Cause.** By reading, `checkSnapshot` decodes before it reserves, the only holder of a class may reserve any size, and the plan and its edit have no reservation. No fix was tried.

**Test.** `TestYjsSnapshotStaysWithinTheMemoryBudget` is expected to fail.
