# Status omitted blocked home shards of three voters

**Found by** an independent test of [an earlier fix](status-counts-serving-shards.md), which had caused it. No release has it.

**Symptom.** With three sites, one node down and another restarted after a crash, all 1,024 home shards were blocked, and status counted 265. With four sites it counted 32 of about 360.

**Cause.** The census assumed that every home shard recovers without one voter. That takes five voters.

**Fix.** It asks `ToleratesAbsentVoter`, as the recovery does.

**Cost.** As in 0.4.0, a shard of three voters that serves beside a failed voter is counted while another voter's node has any recovering replica.

**Test.** `TestStatusCountsEveryBlockedHomeShardOfThreeVoters`.

## Still open

That cost is a wrong count: a node tells its peers only whether any of its replicas is recovering. No fix was attempted. `TestStatusCountsNoServingHomeShardOfThreeVoters` is expected to fail.
