# An undo from a former bucket fails for documents that have changed since

**Found by** an independent test of [the proof of coverage](../decisions/archive-coverage.md). Release 0.4.0 restored these documents.

**Symptom.** After a change of the bucket, `restore --at-time --add-prefix` from the former one fails for each document that has since been edited, deleted or created, although the time precedes the change.

**Cause.** The command compares the bucket with each live document's last change. The former bucket lacks that, and nothing in it proves that the first missing change follows the time.

**Still open.** Skipping the comparison for a former bucket would give an old state with exit status 0 for a time after the change, or in an outage before it. A proof needs the time of the first missing change,
which a snapshot or a deletion discards. `--stored-before` skips the comparison on request, and the manual now says so.

**Test.** `TestUndoFromAFormerBucketRestoresADocumentThatHasChangedSince`, which is expected to fail.
