# Status counted serving home shards as unavailable

**Found by** an independent test.

**Symptom.** After a power failure with one node absent, it reported 1,024 unavailable home shards, and 4,000 reads of them all succeeded.

**Cause.** A node announces only whether any of its replicas is recovering. Documents kept that flag set, and the census applied it to the shards.

**Fix.** If the counting node's own replica of a shard has recovered and at most one voter has failed, the flag is ignored. With two failed voters it still counts, because a restarted replica then cannot recover. `safe_to_stop` still heeds it always.

**Cost.** None.

**Test.** `TestStatusCountsNoHomeShardThatServesAfterAPowerFailure`.
