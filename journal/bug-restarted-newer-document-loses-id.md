# A newer document whose nodes restart before a second revival loses its ID

**Found by** a model acting as an independent tester, on real processes. It is open.

**Symptom.** [Two revivals of a home shard each miss a creation](bug-stale-replica-suspends-intact-document.md) of one ID, and the older document's disks return.
The newer document loses no disk, but its three nodes are killed and restarted 2 s before the second `bivane revive`, which succeeds.
In three of five runs, 27, 26 and 22 of 27 IDs then served the older content. The newer replicas are kept, and `bivane status` counts them as unregistered.
[The backup guide](../docs/backup.md#revive) says how to choose the newer document afterwards, which was not tried in this case.

**Cause.** Both groups are recovering, so both registrations are tentative. `replacesTentative` refuses every tentative update, also one of a higher generation,
so the first group to confirm its registration keeps the ID.

**Idea for a fix.** None was tried. Let the home shard remember a tentative registration of a higher generation, and refuse to confirm the lower one
until the newer group has confirmed its own or has reported that it lacks a quorum. A lone newer replica must not block the older document for ever,
and an older one that [may have served between the revivals](bug-older-document-blocks-registration.md) must not be erased.

**Test.** `TestNewerDocumentKeepsItsIDAfterARestartBeforeTheSecondRevival` is expected to fail. A partition during the revival makes the older group register first.
With that partition but without the restart, the newer document keeps its ID.
