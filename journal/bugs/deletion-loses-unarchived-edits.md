# Deleted documents could not be restored, or came back

**Found by** an independent test.

**Symptom.** Up to 68 of 400 documents that were deleted together were not restorable, nor was a copy that had not been uploaded, or a document that was deleted seconds after a partition. After the loss of the owner, a restore gave 1 of 10 edits and exit status 0.
A follower's slow clock dated a deletion before the last edits. A deletion never reached an archive that was off or a later bucket, and one by 0.3.0 never reached the feed.

**Cause.** A deletion was an event. The owner sent one last upload from memory, without a base and up to 32 MiB for the node. Each node that erased a replica queued a tombstone of its own, once.

**Fix.** [A deletion is a duty](../decisions/deletion-duty.md). It waits for the ordinary upload, and the home shard uploads the tombstone.

**Cost.** A `DELETE` of a document with unarchived changes takes one upload longer, and can get `unavailable`. While a bucket hangs, that lasts until uploads have timed out, for up to 45 s.

**Tests.** `internal/node/fabric/archive_deletion_test.go`.

## Still open

- A document that is deleted during an outage of the archive loses its unarchived edits. Keeping them would make the erasure depend on the archive, and refusing the deletion would make it unavailable.
- A snapshot frees unarchived edits if the owner's disk is low after five minutes of an outage, or while the cluster has no archiver. The alternative is a full disk.

In each case a restore fails and names the time. `internal/node/fabric/archive_known_test.go` has the tests.
