# A home shard was revived from a replica that repair had replaced

**Found by** a model acting as an independent tester.

**Symptom.** Seconds after a long-absent node had started, `revive` chose its replicas for up to 35 shards, although a current one survived. Lost documents then answered `not_found`.

**Cause.** The inspection asked only the members of the first record that it found. The other members of that record were lost, so none named the later one.

**Fix.** For a shard without a quorum it also asks every reachable node. It uses a later configuration unless that has no survivor.

**Cost.** One lookup at each node for each home shard without a quorum.

**Test.** `TestHomeShardIsNotRevivedFromAReplicaThatRepairHasReplaced`.
