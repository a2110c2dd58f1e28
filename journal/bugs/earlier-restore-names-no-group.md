# A restore by 6312968 does not name the group that it replaced

**Found by** a model, by reading the code. Unit tests of the home shard's rule confirm each case.

**Symptom.** 6312968 restored a lost document, this version restored it again, and a revival of the home shard missed both restores. The shard kept the first, lost group in place of the restored one.

**Cause.** The second restore lists only the first restore's group in `replaced_group_ids`, and `isRestoreOf` compared generations only if that list was empty.

**Fix.** It compares them for every restore whose generation precedes all revivals that this version counts.

**Cost.** Such a restore replaces any lower generation, as in 6312968.

**Still open.** No record says which group 6312968 replaced.

- If a revival preceded the second restore, the shard still keeps the lost group. Comparing generations there could erase another document that serves.
- Under 6312968, a revival missed a creation and a restore, and the ID was created again with generation 0. When the restored disks return, their group replaces that document's registration.
  On separate processes, 10 of 84 reads then returned the restored content and 12 failed. An erasure of the displaced replica could not be reproduced.

**Attempt.** b05dc942 let such a restore replace only a group whose nodes had all been removed. Both tests passed, and all 84 reads were right. But if the revived shard had missed a move of the lost group too,
the restored document stopped serving until `revive --accept-data-loss`. By reading, a model tester found three ways in which the lost group could then displace it. They were not run,
and the attempt was undone, because they need no second document and would hide acknowledged edits.

**Tests.** `TestSecondRestoreReplacesTheGroupThatALegacyRestoreReplaced` fails without the fix.
`TestRestoreAfterARevivalReplacesTheGroupThatALegacyRestoreReplaced` and `TestLegacyRestoreDoesNotReplaceAnotherDocument` are expected to fail.

**Outcome.** Closed by [void disks and lineages](../decisions/void-disks.md). A restore after a revival has a later lineage. One without a lineage replaces only a group whose nodes are all removed, and the loser of a conflict is set aside. Both tests pass, now in `internal/format/location`.
