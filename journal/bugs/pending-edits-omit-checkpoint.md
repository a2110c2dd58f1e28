# `PendingEdits` left out the edits of a resumed checkpoint (partly open)

**Found by** a model acting as an independent tester. [The new client ID of a resumed session](resumed-checkpoint.md) had caused it.

**Symptom.** A Go program resumed a checkpoint offline, typed, and later submitted the result of `PendingEdits` to a new session. `Flush` succeeded, and the
checkpoint's edit was missing. 6312968 stored both.

**Cause.** `PendingEdits` listed only the edits of the new client ID.

**Fix.** It lists the checkpoint's edits again. While one is unsaved, it returns a `firstClientSeq` that `Open` refuses with a reference to `Checkpoint` and `Resume`.

**Still open.** Such a program gets that error, where 6312968 continued. A build that returned the `client_seq` 1 instead applied the checkpoint's edit twice if an earlier
session had sent it. Continuing the old client ID brings back the false acks that the new one prevents, and the signature cannot name two authors.

Three ways to name the other authors were considered, and none was built. A table in the `Client` would pass the test, but not help a program that stores the result and exits, which is what `PendingEdits` is for.
A new client ID that contains its predecessors grows with each resume, so the refusal would return at the limit of an ID. An envelope in the first edit would corrupt a program that also shows or applies those bytes.

**Tests.** `client/pending_edits_test.go`, where `TestPendingEditsContinueASessionWhoseCheckpointIsUnsaved` is expected to fail.
