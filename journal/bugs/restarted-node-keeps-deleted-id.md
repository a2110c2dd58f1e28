# A restarted node kept the content of a deleted ID

**Found by** a model acting as an independent tester, on real processes. It was a regression of [an earlier fix](third-revival-erases-serving-document.md#a-tombstone-or-a-restored-group).

**Symptom.** A revival of a home shard missed a creation. The ID was created again and deleted, and a second revival followed. A node started on its original disk
while the shard had no quorum, and restarted once. It kept 27 of 27 replicas as unregistered, and another `DELETE` erased none (SEC-12).

**Cause.** `MayHaveServedAfter` took every revival that the disk had at boot as one after which the replica may have served, even if the node had learned of it in a boot that never recovered the replica.

**Fix.** `revivalHistory` numbers the node's boots, and stores in which of them it learned of each revival. A recovering replica counts only the revivals that were known
at the end of its `recovered_boot_id`. A missing item of that history keeps the replica.

**Cost.** Once a node knows of a revival, it stores 30 bytes for each boot and about 50 for each revival of a shard, and never removes them.

**Test.** `TestReplicaOfADeletedIDIsErasedAfterRestartsWithoutItsHomeShard` fails without the fix.

## An unregistered or quarantined replica

**Symptom.** If its node was down from before the ID's deletion until after another revival, the content stayed until the disk was wiped.
On real processes, a node kept 14 of its 20 unregistered replicas, and none with the fix.

**Cause.** Such a replica counted as active in the present boot, and a suspension discarded its `recovered_boot_id`.

**Fix.** It keeps that ID until it is reinstated, so the rule for a recovering replica applies. A replica without one still counts as active. The fix has no cost.

**Tests.** `TestUnregisteredReplicaIsErasedAfterItsNodeMissedADeletionAndARevival` and `TestQuarantinedReplicaIsErasedAfterItsNodeMissedADeletionAndARevival` fail without the fix.

## A replica that was active at a revival

This case is open.

**Symptom.** A node is cut off while a revival misses its document, the ID is created again and deleted, and a second revival follows. It does not restart, and keeps the replica as unregistered.

**Attempt.** A build let every tombstone of a higher generation erase another group. That removed the symptom, and erased acknowledged edits in
`TestReturnedTombstoneOrRestoreDoesNotEraseARestartedDocument` and `TestUnregisteredReplicaThatHasServedSinceADeletionSurvivesRestarts`.

**Why the home shard cannot prove it.** The shard knows whether it regained a tombstone or always had it, but that is not enough. Revival 1 misses group A, and the ID is created again and deleted with tombstone T. Two histories follow:

| history | correct outcome |
|---|---|
| A's nodes are cut off throughout. Revival 2 uses a survivor that has T | Erase A |
| Revival 2 uses a survivor without T. A is registered again and acknowledges edits. Its nodes are cut off, the others start on disks from before revival 2, and the next revival, whose [number is 2 again](repeated-restore-gives-two-owners.md), uses a survivor that has T | Keep A, whose edits follow the deletion |

In both, the shard has generation 2 and has always had T, and A's nodes have an active replica and the entry of revival 2. Telling them apart needs a mark that each replica stores before it serves
after a revival. That was not built: disks of the releases lack it, and a missing mark would erase acknowledged edits.

**Test.** `TestReplicaThatWasActiveAtARevivalIsErasedAfterItsNodeMissedADeletion` is expected to fail. It runs in the simulator, and the case was not run on real processes.

**Outcome.** Closed by [void disks and lineages](../decisions/void-disks.md). The tombstone has a later lineage than the replica, and the two histories of the table have different revival IDs. The history of boots is deleted.
