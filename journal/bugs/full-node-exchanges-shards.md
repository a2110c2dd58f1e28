# Home shards leave and rejoin a full node without end

**Found by** a model acting as an independent tester.

**Symptom.** An idle cluster with one node at `max_replicas` had 13,460 reconfigurations in 7 minutes. Nothing was lost.

**Cause.** `ChooseShardNodes` skipped a full node even for the shards that it held. They moved away, the node was no longer full, and they returned.

**Fix.** A full node remains a candidate for the shards of which it is a member.

**Cost.** A full node, including one with a low disk, no longer gains room by giving up its home shards. A drain still moves them.

**Test.** `TestHomeShardsSettleBesideANodeWithMaxReplicas`.
