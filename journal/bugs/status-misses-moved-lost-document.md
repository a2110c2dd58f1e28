# Status omitted lost documents whose move a revived home shard had missed

**Found by** a model acting as an independent tester.

**Symptom.** Clients were told that 151 documents were lost, and status counted 115. After those were restored, it showed a healthy cluster.

**Cause.** The shard kept the record from before the move, whose nodes were intact. They had the newer record as a forwarding pointer, but registered only tombstones again.

**Fix.** They now send every pointer. One that is no tombstone only updates its own group's registration, because it proves nothing about other groups.

**Cost.** One more update for each forwarding pointer after a revival. As without the revival, a disk from before the move can then no longer revive the document.

**Test.** `TestRevivedHomeShardLearnsTheLastMoveOfALostDocument`.
