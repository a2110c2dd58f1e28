# A nearly full node never reclaimed deleted data

**Found by** a model acting as an independent tester.

**Symptom.** With 25 MiB free, deleting 270 of 300 MiB freed nothing, and the node stayed down after a restart.

**Cause.** The limit that keeps compactions from filling the disk aborted every one below 33 MiB, however much it would have freed.

**Fix.** While the store reclaims deleted ranges, compactions may go down to the 4 MiB that a flush leaves for the log.

**Cost.** The log has less room during that pass. Below 5 MiB nothing is reclaimed, because a compaction needs space for its output.

**Test.** `TestDeletedRangesAreReclaimedOnANearlyFullDisk`.
