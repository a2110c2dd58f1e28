# A restore failed for changes that a revival had not discarded

**Found by** the archive's model, with seed 3493.

**Symptom.** A restore of a time before a revival failed with "a revival has discarded its changes", although the survivor had them all. It gave no wrong state.

**Cause.** The last archived change was a snapshot, which the survivor had since replaced and dropped from its log. The revived history then seemed to end before it.

**Fix.** If the terms show no revival before the revived history's next change, the earlier history has the state.

**Cost.** None.

**Test.** `TestSnapshotThatTheSurvivorHasReplacedIsNoDiscardedChange`.
