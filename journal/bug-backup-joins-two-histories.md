# A backup could join pages of two histories

**Found by** a model acting as an independent tester, by reading the code. It was reproduced against a scripted node.

**Symptom.** If a revival or restore replaced a document's history between two pages, the file had the start of one history and the rest of the other.

**Cause.** The command ignored the pages' `history_id`.

**Fix.** A page of another history than the first restarts the document's copy, as a compaction does.

**Test.** `TestBackupNeverJoinsPagesOfTwoHistories`.
