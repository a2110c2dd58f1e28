# The retry of a large Yjs import got a terminal 413, although it was stored

**Found by** a model acting as an independent tester.

**Symptom.** A snapshot added 70 MiB, and its entry node was killed between the append of that content and the snapshot. The retry got `document_too_large`, which breaks HTTP-15.

**Cause.** A snapshot also replaces the large edit with its added content, but only the attempt that appended the edit raised the snapshot's `seq`. So the owner counted a retry's content twice.

**Fix.** A snapshot that adds nothing also replaces the next edit, if that is large and the snapshot contains all of it. A retry whose own append is too large checks the document
once more, because the earlier append may have been committed after its read. The tester's script now gets 200 with seq 2 (one run).

**Cost.** A retry that really is too large reads the document twice.

**Still open.** A second model tester showed that a snapshot can thus take the seq of another writer's edit above 64 KiB. An import at the original seq is then obsolete: it gets 200 and adds nothing.
24922644 raised the seq only if the document had no room for both copies. A third tester showed that this stored a retried import of 60 MiB twice, and brought back the 413, so it was undone.
Raising the seq only for `is_retry` was not tried. `TestSnapshotThatFitsDoesNotReplaceAnotherWritersEdit` is expected to fail.

**Tests.** `TestRetriedLargeImportIsStoredOnce` and `TestRetriedImportIsNotRefusedForTheLateAppendOfAnEarlierAttempt`.
