# The retry of a large Yjs import got a terminal 413, although it was stored

**Found by** a model acting as an independent tester.

**Symptom.** A snapshot added 70 MiB, and its entry node was killed between the append of that content and the snapshot. The retry got `document_too_large`, which breaks HTTP-15.

**Cause.** A snapshot also replaces the large edit with its added content, but only the attempt that appended the edit raised the snapshot's `seq`. So the owner counted a retry's content twice.

**Fix.** A snapshot that adds nothing also replaces the next edit, if that is large, the snapshot contains all of it, and the document has no room for both.
Without the last condition, a second model tester saw ordinary snapshots take another writer's seq. A retry whose own append is too large checks the document
once more, because the earlier append may have been committed after its read. The tester's script now gets 200 with seq 2 (one run).

**Cost.** A retry that really is too large reads the document twice.

**Tests.** `TestRetriedLargeImportIsStoredOnce`, `TestSnapshotThatFitsDoesNotReplaceAnotherWritersEdit` and `TestRetriedImportIsNotRefusedForTheLateAppendOfAnEarlierAttempt`.
