# A restarted node kept the content of a deleted ID

**Found by** a model acting as an independent tester, on real processes. It was a regression of [an earlier fix](bug-third-revival-erases-serving-document.md#a-tombstone-or-a-restored-group).

**Symptom.** A revival of a home shard missed a creation. The ID was created again and deleted, and a second revival followed. A node started on its original disk
while the shard had no quorum, and restarted once. It kept 27 of 27 replicas as unregistered, and another `DELETE` erased none (SEC-12).

**Cause.** `MayHaveServedAfter` took every revival that the disk had at boot as one after which the replica may have served, even if the node had learned of it in a boot that never recovered the replica.

**Fix.** `revivalHistory` numbers the node's boots, and stores in which of them it learned of each revival. A recovering replica counts only the revivals that were known
at the end of its `recovered_boot_id`. A missing item of that history keeps the replica.

**Cost.** Once a node knows of a revival, it stores 30 bytes for each boot and about 50 for each revival of a shard, and never removes them.

**Still open.** An unregistered or quarantined replica counts as active in the present boot. If its node is down from before the ID's deletion until after another revival,
the content stays until the disk is wiped. A fix needs a stored field for the boot of the suspension, and was not tried.
A replica is also kept if it was active when its node learned of the revival, and had missed the deletion.

**Tests.** `TestReplicaOfADeletedIDIsErasedAfterRestartsWithoutItsHomeShard` fails without the fix.
`TestUnregisteredReplicaIsErasedAfterItsNodeMissedADeletionAndARevival` is expected to fail.
