# An edit without a subject was applied twice

**Found by** a model acting as an independent tester.

**Symptom.** A session whose token had no `sub` appended an edit. A subject continued its `client_id`. The session then resent its edit, which was applied again under an alias. Over HTTP, the same retry got the terminal `client_id_taken` although it had been applied.

**Cause.** A subject claims a window without one. Every other writer then got an alias, whose window was empty.

**Fix.** The window records the last `client_seq` before the claim. A retry up to there is compared with the original window, and the alias starts after it. The first version also did so for every session with a subject, which [lost edits](subject-edit-taken-for-shared-edit.md).

| option | why not |
|---|---|
| An ID that starts without a subject is never claimed | Every client of the first release would move to an alias at the upgrade, and apply its retries twice. |
| Acknowledge any matching bytes in the other subject's window | Two subjects with the same ID and the same first edit would lose one of the two. |

A window that disk format 3 stored after its claim lacks that number, so the field is optional. There, the first edit of an alias without a subject gets `client_expired` unless a receipt shows other bytes (`TestEditWithoutSubjectIsNotAppliedAgainAfterAClaimInDiskFormat3`).

**Cost.** One more number in a window that a subject has claimed.

**Test.** `TestEditWithoutSubjectIsAppliedOnceAfterASubjectClaimsItsClientID`, `TestSubjectThatOnlyChoseAClaimedClientIDStartsAtOne` and `TestBackupKeepsWhichEditsHadNoSubject`.
