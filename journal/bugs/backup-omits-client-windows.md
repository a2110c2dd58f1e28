# A backup of another release's cluster omitted the client windows

**Found by** a model acting as an independent tester.

**Symptom.** `bivane backup` of a cluster of the first release printed "Verified". After a restore, a retried edit was applied twice.

**Cause.** The request for client windows had moved from `Request.backup` to `Read.backup`. The old node ignored the unknown field and
answered an ordinary read, and the command took the absence of windows for a document without any. A restore into an older node has the
same flaw: the node ignores flags, subjects and watermarks that it does not know.

**Fix.** A node states its wire format, and both commands refuse another one before they write anything. Two releases state none.
A backup tells them apart by `history_id`, which came in the same release as `Read.backup`, so it still copies a cluster of the second release.
A file that the flaw has already produced cannot be repaired, but `--verify` and `restore` recognize its documents (a snapshot and no window) and say so.
Sending the first release's request instead was rejected, because that release's own binary makes a backup that this one restores whole.

**Cost.** One more call for each backup. A restore into an older cluster needs that cluster's binary.

**Tests.** `TestBackupRefusesANodeWhoseAnswersItWouldCopyInPart`, `TestRestoreWritesNothingToANodeOfAnotherRelease`,
`TestDocumentWithASnapshotAndNoWindowIsRecognized`, and `TestBackupOfTheSecondReleaseRestoresWhole` with its fixture.
