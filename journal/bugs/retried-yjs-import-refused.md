# The retry of a large Yjs import got a terminal 413, although it was stored

**Found by** a model acting as an independent tester.

**Symptom.** A snapshot added 70 MiB, and its entry node was killed between the append of that content and the snapshot. The retry got `document_too_large`, which breaks HTTP-15.

**Cause.** A snapshot also replaces the large edit with its added content, but only the attempt that appended the edit raised the snapshot's `seq`. So the owner counted a retry's content twice.

**Fix.** The client ID of that edit starts with the snapshot's `seq`. A snapshot that adds nothing also replaces the next edit, if that has this prefix and the snapshot contains all of it.
A retry whose own append is too large checks the document once more, because the earlier append may have been committed after its read.

| Rejected condition for replacing the next edit | Reason |
|---|---|
| It is large | A second model tester showed that a snapshot took the seq of another writer's edit. An import at the original seq was then obsolete: it got 200 and added nothing. |
| The document has no room for both copies | A third showed that a retried import of 60 MiB was stored twice, and that the 413 returned. |
| The request has `is_retry` | A plain HTTP retry lacks it, and a retry may contain another writer's edit too. |

**Cost.** A retry that really is too large reads the document twice. The edit's client ID has 90 random bits instead of 130.

**Tests.** `TestRetriedLargeImportIsStoredOnce`, `TestRetriedImportIsNotRefusedForTheLateAppendOfAnEarlierAttempt` and `TestSnapshotThatFitsDoesNotReplaceAnotherWritersEdit`.
