# A restore by 6312968 does not name the group that it replaced

**Found by** a model, by reading the code.

**Symptom.**

1. Under 6312968, a revival missed a creation and a restore, and the ID was created again with generation 0. When the restored disks returned after the upgrade, their group replaced that document's registration.
   On real processes, with three of seven original disks back, 10 of 84 reads of 12 such IDs returned the restored content and 12 failed. With the fix, all 84 returned the new document.
2. 6312968 restored a lost document, this version restored it again, and a revival of the home shard missed both restores. The shard kept the first, lost group in place of the restored one. This was run in the simulator only.

**Cause.** The first restore's record has no `replaced_group_ids`, and the second one lists only the first restore's group. The shard guessed from generations:
a restore below 500 replaced any lower generation, and a later one only the groups that it named.

**Fix.** 6312968 restored a document only when none of its voters could serve again, so the members tell a lost group from another document.

- Before it proposes an update that may be such a restore, the shard's owner checks that the nodes of all registered members were removed. It then writes their group's ID into the update.
  While the revival is incomplete, the record may lack a move, so a recovering group waits.
- Otherwise the restored replicas are kept as unregistered, and repeat their update every 10 s.
- The shard marks the key of a refused restore, and an inspection of a marked key [searches for the other group](bug-older-document-blocks-registration.md). That covers a lost group whose
  record is stale or whose replicas were damaged, so that its nodes are still in the cluster. The shard had refused to register such a successor if a restore had created it, and now accepts it.

An earlier version of this entry said that a node without an entry for the revival erases the displaced replica. That could not be reproduced. The upgrade stops every node, so the restored group
sends no transfer before its home shard has answered. That answer, and each message after it, follows the entry.

**Cost.** A restored document whose predecessor's registered nodes were not all removed needs `bivane revive --accept-data-loss`. If its nodes restart at the revival, it waits until every node has registered its documents.
Each kept replica of such a restore costs one write of the shard every 10 s. A batched read of a revived shard reads the store once more for each key, and an inspection there reads the shard once more for a document without a quorum.

**Limits**, from reading the code. Once all nodes of the other document are removed, no record tells it from the lost group, and the restored one gets the ID.

**Tests.** `TestLegacyRestoreDoesNotReplaceAnotherDocument`, `TestRestoreAfterARevivalReplacesTheGroupThatALegacyRestoreReplaced` and `TestReviveRegistersALegacyRestoreInPlaceOfAGroupWithoutReplicas` fail without the fix.
`TestLegacyRestoreReplacesAGroupWhoseNodesWereRemoved` and `TestLegacyRestoreErasesNoReplicaBeforeTheHomeShardHasAnswered` pass with and without it.
