# The Yjs index waited for the memory of the edits that waited for it

**Found by** an independent test of [the index's reservation](yjs-index-copy-outside-budget.md). No release had the bug.

**Symptom.** An idle owner with `memory_mb = 256` had a snapshot of 110 MiB. An edit of 3 MiB that replaced content got `unavailable`, and was stored after 12.4 s. Release 0.4.0 took 0.7 s.

**Cause.** An index that does not fit could only use the minimum of the class of edits. The edits that waited for the index held that minimum until their deadline.

**Fix.** One index at a time may exceed the share, whatever the edits hold.

**Cost.** On a full node, one index and one large edit may exceed the share together.

**Tests.** `TestIndexDoesNotWaitForTheMemoryOfTheEditsThatWaitForIt` and `TestFullNodeReservesOneIndexAtATime`.
