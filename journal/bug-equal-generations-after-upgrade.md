# An ID that 6312968 created again after a shard revival has two groups of one generation (partly open)

**Found by** a model acting as an independent tester.

**Symptom.** A revival by 6312968 missed 20 creations, clients created the IDs again, and the original disks returned after the upgrade.
If the first documents had been deleted, four of seven nodes answered `deleted` for some of the new ones.
Otherwise three nodes served the old content, and both groups acknowledged different edits under the same seqs. IDs that are created again after the upgrade are not affected.

**Cause.** Both groups have generation 0, and only a higher generation supersedes a replica or a tombstone.

**Fix, for a deleted first document.** A router reads the home shard before it answers `deleted`. It now also follows a registered live group of the tombstone's generation
if the group IDs differ, and caches that record instead of the tombstone. Nothing is erased.

**Cost.** One read of the home shard whenever the route is not cached.

**Open, for a deleted first document.** The stored tombstone may stay, and its node then refuses a replica of the new document. A second model tester showed that this blocks moves to
that node and repairs that choose it, and a deletion behind them. No fix was tried. By reading, `checkInstall` refuses the replica without comparing group IDs, and the move never abandons that learner.
If the registered owner's node has the tombstone, routers also repeat a request without a delay until the failover: 20 appends caused up to 6,422 requests in 0.6 s.

**Open, for a live first document.** The ID has two owners. Do not return the original disks if an earlier release has created IDs since it revived a home shard.

**Attempt.** A node that registers its documents again erased each replica of generation 0 whose shard had another group, but only after the shard's first revival,
where the registered group should be the newer one. That ended the two owners, also on real processes. The count of revivals can be too low, though: 4039bb0 counted none,
and a number repeats if no mounted disk knows of the previous revival. With one uncounted revival and the older disks back first, the attempt erased every replica of the newer document,
as in [the case of two revivals](bug-older-document-blocks-registration.md). Those releases store no creation time, and the shard does not record whether a group was created or registered again.

Keeping the replica and refusing to serve it was not built. Its record can outrank the registered one in every cache, so that needs changes to both recovery and routing.

**Tests.** `TestTombstoneOfAnEqualGenerationDoesNotHideTheRegisteredDocument`. `TestDocumentsOfAnEqualGenerationHaveOneOwner` and `TestTombstoneOfAnEqualGenerationDoesNotBlockAMove` are expected to fail.
`TestOlderDocumentOfAnEqualGenerationDoesNotEraseItsUnregisteredSuccessor` fails with the attempt.
