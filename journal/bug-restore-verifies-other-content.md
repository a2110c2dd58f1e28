# A repeated restore reported a changed document as verified

**Found by** a model acting as an independent tester.

**Symptom.** A client replaced a restored document's content with a snapshot. A second restore printed "Restored and verified", and changed nothing.

**Cause.** The owner acknowledges a repeated part, so that a restore can be resumed. `verifyContent` then accepted any newer snapshot
as a compaction of the restored content. It also ignored later edits, and did not read an empty document at all.

**Fix.** The owner says whether the part was repeated. If the last one was, the document must equal the backup. If this command wrote
it, later edits are accepted, because clients of a lost document return at once, but the restored prefix must still be read back.
A document that was compacted before that is reported as written and not verified.

**Cost.** The command exits with status 1 for a document that a client compacts within the moment before it is read back.

**Still open.** A first restore reports "restored earlier" for a document that a client edits while the last part is retried after a lost reply. Another model tester saw that
in 2 of 32 restores with a paused node. The owner does not record which command wrote a part. No fix was tried, and `TestFirstRestoreAcceptsEditsAfterItsOwnRetriedPart` is expected to fail.

**Tests.** `TestRepeatedRestoreNamesEachDocumentThatHasChanged`, `TestRestoreDoesNotCountADocumentThatItCouldNotReadBack`.
