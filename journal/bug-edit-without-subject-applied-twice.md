# An edit without a subject was applied twice

**Found by** a model acting as an independent tester.

**Symptom.** A session whose token had no `sub` appended an edit. A subject continued its `client_id`. The session then resent its edit, which was applied again under an alias. Over HTTP, the same retry got the terminal `client_id_taken` although it had been applied.

**Cause.** A subject claims a window without one. Every other writer then got an alias, whose window was empty.

**Fix.** The window records the last `client_seq` before the claim. A retry up to there is compared with the original window, and the alias starts after it. That also covers a session with a subject, because the first release stored none. If its first edit has other bytes, it has only chosen the same ID, and its alias starts at 1 as before.

| option | why not |
|---|---|
| An ID that starts without a subject is never claimed | Every client of the first release would move to an alias at the upgrade, and apply its retries twice. |
| Acknowledge any matching bytes in the other subject's window | Two subjects with the same ID and the same first edit would lose one of the two. |

A window that disk format 3 stored after its claim lacks that number, and behaves as before (`TestEditWithoutSubjectIsNotAppliedAgainAfterAClaimInDiskFormat3`, expected to fail).

**Test.** `TestEditWithoutSubjectIsAppliedOnceAfterASubjectClaimsItsClientID`, `TestSubjectThatOnlyChoseAClaimedClientIDStartsAtOne` and `TestBackupKeepsWhichEditsHadNoSubject`.
