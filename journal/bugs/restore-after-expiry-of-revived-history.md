# A restore of an expired time gave the revived history's state

**Found by** the archive's model, with seeds 1404 and 1462. The model first accepted that state, and an independent test judged it wrong.

**Symptom.** A revival discarded an archived edit. After that history had expired, a restore of a time at which the document had the edit succeeded without it.

**Cause.** The revived history repeats the survivor's log, which seemed to cover the time.

**First fix.** A time before the first base failed if the history named an ancestor without objects. A survivor without a mark names none, so seed 1462 still failed, and the model kept an exception.

**Fix.** A revival adds 1,000 to the term, and each object now has the term of its uploader. In the oldest history of the archive, a time fails if the terms of its last change and of the next change or upload
differ by that much. The error names the time of the last change, which succeeds. This needs no record of the revival, covers an emptied bucket too, and replaces the first fix. The model accepts no wrong state any more.

**Cost.** The times from the last surviving change to the next change or upload fail even if the revival discarded nothing. They have expired, or the document was revived before its first upload.
In an object of 0.4.0 the term is unknown, so those times also fail before the first upload of a document that was restored in its own cluster.

**Test.** `TestRestoreOfATimeInAnExpiredHistoryFailsAfterARevival`, and `TestArchiveMatchesItsModel`.

## Still open

An edit that was never uploaded, and that a revival has discarded, leaves no trace. The archive and the survivor are then the same as if it had never been made, so a restore must answer both cases alike.
Failing both would refuse every time between a revived document's last edit and its revival, which for an idle document is its whole retention. So it gets the surviving state while the archive has the earlier history.
`TestRestoreFailsAtTheTimeOfADiscardedEditThatWasNeverUploaded` is expected to fail.
