# Deleted documents could not be restored, or came back

**Found by** an independent test.

**Symptom.** Up to 68 of 400 documents that were deleted together were not restorable, nor was a copy that had not been uploaded, or a document that was deleted seconds after a partition. After the loss of the owner, a restore gave 1 of 10 edits and exit status 0.
A follower's slow clock dated a deletion before the last edits. A deletion never reached an archive that was off or a later bucket, and one by 0.3.0 never reached the feed.

**Cause.** A deletion was an event. The owner sent one last upload from memory, without a base and up to 32 MiB for the node. Each node that erased a replica queued a tombstone of its own, once.

**Fix.** [A deletion is a duty](../decisions/deletion-duty.md). It waits for the ordinary upload, and the home shard uploads the tombstone.

**Cost.** A `DELETE` of a document with unarchived changes takes one upload longer, and can get `unavailable`. While a bucket hangs, that lasts until uploads have timed out, for up to 45 s.

**Tests.** `internal/node/fabric/archive_deletion_test.go`.

## A deletion during an outage

The first fix did not wait in an outage, and the replicas were erased with their unarchived edits. The owner now runs the ordinary upload into a spool on the disks of two voters, and deletes once they have synced. With real nodes, 40 documents were deleted in an outage, and all nodes were killed and restarted. An undo then restored all 40, and none with 0.4.0.

| option | result |
|---|---|
| Refuse the deletion until the archive returns | Loses nothing, but a broken bucket would make every edited document undeletable, also on a full disk |
| Each replica keeps its log, and uploads it later | Three copies. A follower may lack the last commits, and a base needs a loaded document, so this needs a second upload path. Not built |
| A spool at the owner | Built first. It was lost with that node |
| A spool at two voters (chosen) | Both upload it, and the archiver stores it once |

**Cost.** Such a deletion takes two more syncs and a round trip for each object, and refuses edits meanwhile. Its unarchived bytes stay on two disks until the archive returns, for at most 7 days. The table needs cluster version 6.

**Tests.** `TestDeletionDuringAnOutageOutlastsTheLossOfTheOwner` and the three after it.

## Still open

- A spool has only what the bucket lacked. If an empty bucket replaces that one during the outage, it gets the spool, and neither bucket restores the document. Spooling a whole base would end this, at the document's size for each deletion, and was not built.
- No repair moves a spool, and [a drain waits for it](drain-ignores-spool.md). Nodes write none before cluster version 6. A node with a low disk writes none, and erases it after five minutes of an outage, because a deletion must free space.
- A snapshot frees unarchived edits if the owner's disk is low after five minutes of an outage, or while the cluster has no archiver. The alternative is a full disk.

In each case a restore fails and names the time. `internal/node/fabric/archive_known_test.go` has the tests.
