# An ID that 6312968 created again after a shard revival has two groups of one generation

**Found by** a model acting as an independent tester.

**Symptom.** A revival by 6312968 missed 20 creations, clients created the IDs again, and the original disks returned after the upgrade.
If the first documents had been deleted, four of seven nodes answered `deleted` for some of the new ones.
Otherwise three nodes served the old content, and both groups acknowledged different edits under the same seqs. IDs that are created again after the upgrade are not affected.

**Cause.** Both groups have generation 0, and only a higher generation supersedes a replica or a tombstone.

**Fix, for a deleted first document.** A router reads the home shard before it answers `deleted`. It now also follows a registered live group of the tombstone's generation
if the group IDs differ, and caches that record instead of the tombstone. Nothing is erased.

**Cost.** One read of the home shard whenever the route is not cached.

**Second symptom, for a deleted first document.** Another model tester showed that a node with the stored tombstone refused a replica of the new document. That blocked moves to
that node and repairs that chose it, and a deletion behind them. `checkInstall` applied the forwarding pointer without comparing group IDs. It did the same with the removed replica IDs of a live pointer.

**Second fix.** After such a refusal the node reads the home shard. If the refused group is registered and live, its record replaces the pointer, and the owner's next transfer succeeds.
A difference of group IDs alone is not enough, because the tombstone may belong to the registered group.
The replaced pointer moves to `TableDisplacedPointer`, where it still refuses transfers of its own group and tells that group's remaining replicas of their deletion.
`UpdateForwardingPointer` overwrote such a tombstone with any hint of a higher epoch, and now keeps it there too.
`Migrator.HandleRemoval` still discards an unfinished import for any tombstone. That only restarts a transfer, and an import does not know its group before its last chunk.

**Cost of the second fix.** One read of the home shard and a repeated transfer for each affected node and ID, and one more stored pointer, in a new table of disk format 4. Each new replica from a transfer costs one more read of the store.

**Third symptom and fix.** A model tester found that a stale route to a returned tombstone gave 410 for 11 of 20 live documents. The answer omitted a tombstone that was not newer than the route,
so the router compared its own live record with the registered one. The answer now always has the tombstone of another group. `TestStaleRouteToATombstoneOfAnEqualGenerationFindsTheRegisteredDocument` shows that,
and `TestForwardToATombstoneOfAnEqualGenerationFindsTheRegisteredDocument` does for a forwarded request.

**Fourth symptom and fix.** If the registered owner's node had the tombstone, routers repeated a request without a delay until the failover: 20 appends caused up to 6,422 requests in 0.6 s.
A node that answers with the tombstone of another group now reads the home shard, and stops using that tombstone if it is not the registered one.

**Fifth symptom.** A live first document gave the ID two owners, and a replica that had missed the deletion blocked moves and repairs to its node.

**Attempt.** A node that registers its documents again erased each replica of generation 0 whose shard had another group, but only after the shard's first revival,
where the registered group should be the newer one. That ended the two owners, also on real processes. The count of revivals can be too low, though: 4039bb0 counted none,
and a number repeats if no mounted disk knows of the previous revival. With one uncounted revival and the older disks back first, the attempt erased every replica of the newer document,
as in [the case of two revivals](older-document-blocks-registration.md). Those releases store no creation time, and the shard does not record whether a group was created or registered again.

**Fifth fix.** The unregistered replicas are [kept and do not serve](older-document-blocks-registration.md).
That alone suspended an intact document if a later revival lost its registration and one stale replica registered first.
A registration is therefore tentative while only replicas that are recovering or have found no quorum have sent it, and a group of the same or [a higher generation](stale-replica-suspends-intact-document.md) with a quorum replaces it.

**Cost of the fifth fix.** See that entry. No command registers the other group of an equal generation. If a later revival loses the registration,
the first group with a quorum or the first tombstone gets the ID, and it may be the older one.

**Tests.** `TestTombstoneOfAnEqualGenerationDoesNotHideTheRegisteredDocument` shows the first fix. `TestTombstoneOfAnEqualGenerationDoesNotBlockAMove`,
`TestRegisteredGroupDisplacesAPointerOfAnEqualGeneration` and `TestHintOfAnEqualGenerationKeepsTheTombstone` fail without the second, and `TestTombstoneRefusesAGroupThatIsNotRegisteredAsLive` limits it.
`TestDisplacedTombstoneErasesAReplicaThatMissedTheDeletion` fails if the replaced tombstone is not kept.
`TestDocumentsOfAnEqualGenerationHaveOneOwner`, `TestReplicaThatMissedADeletionDoesNotBlockAMove` and `TestRouterDelaysRetriesAtATombstoneOfAnEqualGeneration` fail without the last two fixes.
`TestOlderDocumentOfAnEqualGenerationDoesNotEraseItsUnregisteredSuccessor` fails with the attempt.
