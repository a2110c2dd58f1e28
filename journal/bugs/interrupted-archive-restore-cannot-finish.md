# An interrupted restore from the archive could not be finished

**Found by** an independent test.

**Symptom.** The command was interrupted within a document, whose source then got an edit. Its repetition failed with "already has other content", and the target answered 503 for good.

**Cause.** A restore is identified by its content, and an unfinished one refused any other. Unlike a file, the archive's latest state changes.

**Fix.** After that refusal, a restore from the archive discards the unfinished content with an empty first part, as a copy does, and starts again. No client has seen that content. A restore from a file still refuses, because the other file may be the newer one.

**Cost.** It needs cluster version 6. Of two concurrent commands with different states, the earlier one can now fail instead of the later one.

**Test.** `TestRepeatedRestoreReplacesAnInterruptedOneOfAnEarlierState`.
