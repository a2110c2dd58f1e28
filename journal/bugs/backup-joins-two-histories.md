# A backup could join pages of two histories

**Found by** a model acting as an independent tester, first by reading the code and then on real processes.

**Symptom.** If a revival or restore replaced a document's history between two pages, the file had the start of one history and the rest of the other.
The command also read empty pages in a loop until the new history had reached the end of the old one.

**Cause.** The command ignored the pages' `history_id`.

**Fix.** A page of another history than the first restarts the document's copy, as a compaction does.

**Cost.** A document that is restored during a backup is copied again.

**Test.** `TestBackupNeverJoinsPagesOfTwoHistories`.
