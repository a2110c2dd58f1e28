# An old tombstone hid a document of a later generation

**Found by** a model acting as an independent tester.

**Symptom.** A revived home shard had missed the creation and deletion of 24 documents, and clients created the IDs again. Each node whose original disk returned
answered `deleted` for all of them, and refused their replicas. In the simulator, a tombstone in a router's cache hid a revived document in the same way.

**Cause.** Nothing replaced a forwarding pointer to a deleted document, and a router that had a tombstone never looked the key up again.

**Fix.**

- The record that a revived shard returns to a registering node replaces a pointer of an earlier generation.
- A router reads the home shard before it answers `deleted`, and follows a later generation. Without a result in 2.5 s the tombstone stands,
  unless the shard has ever been revived: the answer is then `unavailable`.

**Cost.** A `deleted` answer takes one read of the home shard, which concurrent requests for the document share. While that shard has no quorum,
each such answer waits 2.5 s, and a model tester saw open sessions end 5 to 7 s after the deletion instead of 0.7 s.
That is the notice to an idle session, which waits for two checks in turn. A read, an append and an open were each answered after 2.5 s, and a check ends at its request's deadline, so I10 holds.

**Tests.** `TestDeletionOnAReturningDiskDoesNotHideADocumentCreatedAfterAShardRevival`, `TestCachedDeletionDoesNotHideARevivedDocument`.
