# Disks that returned after a revival gave a document two owners

**Found by** a model acting as an independent tester.

**Symptom.** A home shard's survivor had missed the creation of some documents, whose nodes ran on empty disks during the revival. Clients created the IDs again.
When the original disks returned, 15 of 27 such documents had two owners, and in the other 12 the old group hid the new one's acknowledged edit.

**Cause.** Both groups had generation 0, so neither superseded the other. A returning replica also recovered while the shard had no record of it,
so its ID stayed free. Deletions that the shard had missed were never registered again.

**Fix.**

- A document that is created in a revived shard starts at generation 1,000 × the shard's. The shard refuses a creator that has not learned of the revival.
- Before a replica recovers with the help of a revived shard, its node writes its record there and reads the result. It is so either registered or removed.
- The nodes also register their forwarding pointers to deleted documents.

Keeping every unknown ID unavailable until the emptied nodes are removed was rejected, because a node with a new disk stays in the cluster for ever.

**Cost.** A recovery that reads a revived shard takes one write and one more read for each batch. A creation there needs a round of votes.

**Tests.** `TestReturningDisksGiveNoSecondOwnerToADocumentCreatedAfterAShardRevival`, `TestDocumentWhoseDisksReturnAfterAShardRevivalIsRegisteredAgain`,
`TestDeletionThatARevivedHomeShardMissedIsRegisteredAgain`.
