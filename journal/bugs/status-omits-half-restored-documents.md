# Status omits half-restored documents

**Found by** a model acting as an independent tester.

**Symptom.** After an interrupted `bivane restore`, two documents answered `unavailable`, while status counted none and showed no problem. Repeating the restore with the same file completes them.

**Cause.** From reading, the census looks only at voters, and not at whether a restore has ended.

**Fix.** None was tried.

**Test.** `TestStatusShowsAHalfRestoredDocument` is expected to fail.

**Outcome.** The census now reads the checkpoint of each restored document at its first voter, and loads the replica only if the last part is missing there. Status has `restoring_documents` and a problem.
They are not among the unavailable splits, because `remove --wait` would then advise a revival. The census also counts a document whose first voter waits for its home shard. An intact first voter does not
know why the others have not recovered, so a problem says that the counts may lack such documents.
