# A copy cannot be repeated, or blocks its target

**Found by** an independent test.

**Symptom.** A repetition with `at_seq` got 409 after a snapshot of the source. An interrupted copy whose source had changed left an ID that answered 503 for ever. A copy did not fill an empty document that came from a restore.

**Cause.** A copy was identified by the hash of its bytes, as a restore is, and a document took only one restore.

**Fix.** The target records the source's ID, history and seq, which identify a repetition. After 10 s without a part, another copy or a client's write discards an unfinished copy. A copy also replaces a finished restore without content,
in a new history. See [the decision](../decisions/copy-reservations.md). It needs cluster version 6, so a copy that was interrupted before the finalization still needs a repetition with equal content.

**Tests.** `TestRepeatedCopySucceedsAfterASnapshotOfItsSource`, `TestAbandonedCopyIsReplacedByAnother`, `TestAbandonedCopyDoesNotBlockAWriter`, `TestCopyFillsAnEmptyDocumentThatWasRestored`.

## Still open

A copy that 0.4.0, or this release before the finalization, has left unfinished records no source. It passes for an operator's restore, so no write discards it, even after `upgrade finalize`.
No fix was attempted. `TestCopyThatWasAbandonedBeforeTheFinalizationDoesNotBlockAWriter` is expected to fail.
