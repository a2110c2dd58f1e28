# After a third revival, a returned newer document erased a serving older one

**Found by** a model acting as a developer, by reading the code. It was reproduced in the simulator only.

**Symptom.** [Two revivals each missed a creation](older-document-blocks-registration.md) of one ID, and the older document was registered and served. A third revival lost that registration.
The newer document's disks returned and registered first, and the older one was erased with the edits that it had acknowledged since.

**Cause.** A [tentative registration](stale-replica-suspends-intact-document.md) never yielded to a lower generation.

**Fix.** It yields to a replica that is not recovering, if its generation predates two revivals. The newer document's replicas are then kept.

**Cost.** None in speed. In that case the newer document does not serve.

**Test.** `TestReturnedNewerDocumentDoesNotEraseAServingOneAfterAThirdRevival` fails without the fix.

## A tombstone or a restored group

**Symptom.** If the returning disks hold a tombstone or a restored group, the serving document still loses all three replicas when its nodes reach the home shard,
with every acknowledged edit. A read then returns `deleted`, or the restored content.
A model acting as an independent tester showed both on real processes, in two runs each. With a tombstone, 22 and 13 of 27 documents answered `deleted`.
With a restored group, all 27 lost both edits that they had acknowledged since their return.

**Cause.** `replacesTentative` exempted both, and any record of a higher generation erased a replica of another group.
The shard also took every restore for the replacement of a lost group. A restore into a free ID therefore erased a registered, serving document after only two revivals.

**Fix.**

- A restore lists the lost groups in `replaced_group_ids`, and replaces only their registrations.
- A regained tombstone is tentative. It yields as a live group does, and so does a restored group that does not name the serving one.
- `permitsErasure` requires a record to name the replica's group, as its own or as a replaced one. The exception is a replica that cannot have served since the record's generation was issued:
  its node knows of no later revival, or [knew of none](restarted-node-keeps-deleted-id.md) at the end of the last boot that recovered the replica. Any other replica is kept as unregistered.
  The exception keeps two documented results: a deletion erases every group of its ID, and a document that is created again erases the one whose disks were away.

**Cost.** 8 bytes in the record for each restore of a lost document. More replicas are kept, and [block a drain](unregistered-replica-blocks-drain.md): those that were active when their node learned of a revival, if it restarts
before reading the shard, and unregistered ones whose node was down from before the ID's deletion until after another revival. A deletion that a revival missed does not apply to an older document that has served since.

**Still open.** If all of the serving document's nodes also restart before they reach the revived shard, nothing proves that it has served. Its replicas are kept, but the ID has the tombstone or the newer group,
and no command registers the older one. A fix needs a stored mark in each replica that serves after a revival, and was not tried. A restore by 6312968 [names no group](earlier-restore-names-no-group.md), so it still replaces the registration of any lower generation.

**Tests.** `TestReturnedTombstoneOrRestoreDoesNotEraseAServingDocument`, `TestReturnedTombstoneOrRestoreDoesNotReplaceARegisteredDocument` and
`TestReturnedTombstoneOrRestoreDoesNotEraseARestartedDocument` fail without the fix. The last one's read is expected to fail.

**Outcome.** Closed by [void disks and lineages](../decisions/void-disks.md). The returning disks are void and claim nothing, so `TestReturnedTombstoneOrRestoreDoesNotEraseARestartedDocument` passes. Its older document now serves again through a salvage and a restore.
