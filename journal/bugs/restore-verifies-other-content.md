# A repeated restore reported a changed document as verified

**Found by** a model acting as an independent tester.

**Symptom.** A client replaced a restored document's content with a snapshot. A second restore printed "Restored and verified", and changed nothing.

**Cause.** The owner acknowledges a repeated part, so that a restore can be resumed. `verifyContent` then accepted any newer snapshot
as a compaction of the restored content. It also ignored later edits, and did not read an empty document at all.

**Fix.** The owner says whether the part was repeated. If the last one was, the document must equal the backup. If this command wrote
it, later edits are accepted, because clients of a lost document return at once, but the restored prefix must still be read back.
A document that was compacted before that is reported as written and not verified.

**Cost.** The command exits with status 1 for a document that a client compacts within the moment before it is read back.

**Regression.** Another model tester saw a first restore report "restored earlier" in 2 of 32 restores with a paused node. A client had edited the document while
its last part was retried after a lost reply, and the owner did not know which command had written the part. Each run now sends a random `Restore.run_id`, which is
replicated and stored with the part. A part counts as repeated only for another run. That costs 9 bytes in each restored document's state. The tester's script then passed 16 of 16 restores.

**Tests.** `TestRepeatedRestoreNamesEachDocumentThatHasChanged`, `TestRestoreDoesNotCountADocumentThatItCouldNotReadBack`,
`TestFirstRestoreAcceptsEditsAfterItsOwnRetriedPart` for the command, and `TestPartIsRepeatedOnlyForAnotherRun` for the owner, across a move and a failover.
