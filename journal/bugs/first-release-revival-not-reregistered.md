# A home shard that 4039bb0 had revived never regained its documents

**Found by** a model acting as an independent tester.

**Symptom.** After the upgrade, a backup printed "Verified" without 36 intact documents. Some nodes answered `not_found` for them, and one ID got a second history.

**Cause.** Only a shard with a generation above 0 [counted as revived](revived-shard-misses-documents.md), and 4039bb0 had no generations.

**Fix.** A shard also counts as revived if its replica IDs exceed the gap of 1,000 that every revival leaves. Its revival entry has the version 0.

**Cost.** That of a revival, once, also for a shard that has had 1,000 replicas without one.

**Test.** `TestHomeShardThatTheFirstReleaseRevivedRegainsItsDocuments`.
