# A newer document whose nodes restart before a second revival loses its ID

**Found by** a model acting as an independent tester, on real processes.

**Symptom.** [Two revivals of a home shard each miss a creation](stale-replica-suspends-intact-document.md) of one ID, and the older document's disks return.
The newer document loses no disk, but its three nodes are killed and restarted 2 s before the second `bivane revive`, which succeeds.
In three of five runs, 27, 26 and 22 of 27 IDs then served the older content. The newer replicas were kept, and `bivane status` counted them as unregistered.
[The backup guide](../../docs/operations/disaster-recovery.md#revive) says how to choose the newer document afterwards, which was not tried in this case.

**Cause.** Both groups are recovering, so both registrations are tentative. `replacesTentative` refuses every tentative update, also one of a higher generation,
so the first group to confirm its registration kept the ID.

**Fix.** While the revival is incomplete, a node that finds an older live group registered in place of its recovering replica sends a second update, which is not tentative.
That commits before the node's scan ends, and so before the older group can confirm. A replica that predates two revivals does not send it, because the other [may have served between them](older-document-blocks-registration.md).

**Cost.** One more write of the home shard for each batch with such a conflict. One replica of the newer document is enough to keep the ID, as it was if it registered first.
The older document is then erased even if it has a quorum, and the newer one needs its disks or a revival.

**Test.** `TestNewerDocumentKeepsItsIDAfterARestartBeforeTheSecondRevival` fails without the fix. A partition during the revival makes the older group register first.
