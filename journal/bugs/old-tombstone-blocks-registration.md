# An old tombstone blocked the registration of a newer document

**Found by** a model acting as an independent tester.

**Symptom.** One revival of the home shards missed the deletion of 20 IDs, and a second one missed their new creation. A disk with the deletions returned first.
The documents served, but a verified backup stored 7 of them as deleted, and some nodes answered `deleted`.

**Cause.** The shard registered the tombstone for the free ID, and never took another group in place of a tombstone.

**Fix.**

- A record replaces a tombstone if their generations show that a revival of the shard lies between them. No record of release 6312968 does, because its generations only counted up by 1.
- That alone would undo the deletion of an old document that had returned. After revival *n*, an owner therefore deletes with a generation of at least 1000 *n* − 1, which is above every missed
  generation and below every one issued since. It first waits until its node has registered its documents again, which erases a superseded group.
  An edit that commits with the deletion keeps its `history_id`.

A live document in place of the tombstone is [an open bug](older-document-blocks-registration.md).

**Cost.** The deletion of a document that predates a revival gets a retryable `unavailable` until the owner's node has registered its documents in every revived shard.

**Tests.** `TestMissedDeletionDoesNotBlockALaterMissedCreation`, `TestMissedCreationDoesNotUndoADeletionSinceTheRevival`,
`TestEditThatCommitsWithADeletionAfterAShardRevivalKeepsItsHistoryID`.
