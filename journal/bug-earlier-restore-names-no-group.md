# A restore by 6312968 does not name the group that it replaced

**Found by** a model, by reading the code. Unit tests of the home shard's rule confirm each case. None was run on real processes.

**Symptom.** 6312968 restored a lost document, this version restored it again, and a revival of the home shard missed both restores. The shard kept the first, lost group in place of the restored one.

**Cause.** The second restore lists only the first restore's group in `replaced_group_ids`, and `isRestoreOf` compared generations only if that list was empty.

**Fix.** It compares them for every restore whose generation precedes all revivals that this version counts.

**Cost.** Such a restore replaces any lower generation, as in 6312968.

**Still open.** No fix was tried for these two, because no record says which group 6312968 replaced.

- If a revival preceded the second restore, the shard still keeps the lost group. Comparing generations there could erase another document that serves.
- Under 6312968, a revival missed a creation and a restore, and the ID was created again with generation 0. When the restored disks return, their group replaces that document's registration,
  and a node that has no entry for the revival erases the document's replica.

**Tests.** `TestSecondRestoreReplacesTheGroupThatALegacyRestoreReplaced` fails without the fix.
`TestRestoreAfterARevivalReplacesTheGroupThatALegacyRestoreReplaced` and `TestLegacyRestoreDoesNotReplaceAnotherDocument` are expected to fail.
