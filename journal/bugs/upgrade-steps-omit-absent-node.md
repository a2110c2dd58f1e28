# The upgrade steps did not say to check for absent nodes

**Found by** a model acting as an independent tester.

**Symptom.** One of five sites of 6312968 was down. After the changelog's steps, all 40 documents answered `recovery_blocked`.

**Cause.** A restart of the whole cluster [needs every home shard's voters](documented-limits.md), and the steps omitted that.

**Fix.** Step 3 now starts with that check. The limit itself remains, and the README lists it.

**Cost.** None.

**Test.** It has none, because only the changelog has changed.
