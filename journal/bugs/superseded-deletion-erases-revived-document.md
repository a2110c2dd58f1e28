# A returning disk's deletion erased a revived document

**Found by** a model acting as an independent tester.

**Symptom.** A survivor had missed the deletion of 20 documents. They were revived, and acknowledged new edits. When one original disk returned,
every node answered `deleted` for all 20, and the home shards kept them as unavailable splits.

**Cause.** The home shard orders records by generation, but a replica took any tombstone of its group as final. A removal that the survivor had missed had the same power.

**Fix.** A record of an earlier generation excludes no replica, forbids no transfer, and is no answer to a query or a request that follows a later one.
A node with such a forwarding pointer reports a later replica as absent, so that its transfer starts.

**Cost.** A document whose deletion a revival has superseded stays until it is deleted again.

**Test.** `TestDeletionOnAReturningDiskDoesNotEraseARevivedDocument`.
