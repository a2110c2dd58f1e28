# A restore that was repeated after a shard revival gave a document two owners

**Found by** a model acting as an independent tester.

**Symptom.** Lost documents were restored, their home shards were revived from a survivor that had missed this, and they were restored again.
When the original disks returned, both groups acknowledged different edits under the same seqs, and a verified backup lacked an acknowledged edit in 7 of 47 documents.

**Cause.** A restore took the generation after the newest known one, so both groups had generation 1 and neither superseded the other. Only a creation
skipped the generations that a revived shard may have missed. The deletion of a lost document and the revival of a document had the same mistake.

**Fix.**

- After revival *n* of the home shard, `Directory.GetNextGeneration` gives all three at least 1000 *n*. The shard refuses a replacement from a node that has not learned of its revival.
- A revived document's terms and replica IDs rise with that bound. A missed revival has the same group ID, so its replicas would otherwise count as members.

A restore into an empty document still adds 1. The group's own quorum commits it and the shard does not arbitrate, so a higher generation would let a superseded group outrank the registered one.

**Cost.** None in speed or format.

**Limits**, from reading the code. The order relies on *n*, which repeats if no mounted disk knows of the previous revival. Generations that release 6312968 issued after a revival [stay low](equal-generations-after-upgrade.md).

**Tests.** `TestRestoreSupersedesARestoreThatTheHomeShardMissed`, `TestDeletionOfALostDocumentSupersedesARestoreThatTheHomeShardMissed`,
`TestRevivalSupersedesARevivalThatTheHomeShardMissed`, `TestRevivedHomeShardRefusesAReplacementWithAnEarlierGeneration`.
