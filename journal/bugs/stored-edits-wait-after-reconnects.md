# Stored edits wait for up to 10 minutes after an outage

**Found by** a model acting as an independent tester.

**Symptom.** During an outage of 80 s, the connection was reset every 1.5 s. A stored edit arrived 50 s after the recovery, instead of 2 s (SAVED-2). Nothing was lost.

**Cause.** `scanStore` doubles the interval when it starts a job, even if a disconnect then aborts the job.

**Not fixed.** A trial change backed off only at the end of a job that was not aborted. It passed the test, but was too late for the release and was not run on a real cluster.

**Test.** "an attempt that a disconnect aborts does not delay the next" in `sdk/typescript/test/stored-edit-retries.test.ts`, expected to fail.

**Outcome.** Fixed in 0.4.0: the interval grows at the end of an attempt, unless a disconnect has aborted it. The test passes as an ordinary one. The outage was not repeated on a real cluster.
