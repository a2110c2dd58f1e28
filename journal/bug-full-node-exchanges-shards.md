# Home shards leave and rejoin a full node without end (open)

**Found by** a model acting as an independent tester.

**Symptom.** An idle cluster with one node at `max_replicas` had 13,460 reconfigurations in 7 minutes. Nothing was lost.

**Cause.** By reading: `ChooseShardNodes` skips a full node even for the shards that it holds. They move away, the node is no longer full, and they return.

**Fix.** None was tried. The choice could keep a full node that is a member.

**Test.** `TestHomeShardsSettleBesideANodeWithMaxReplicas` is expected to fail.
