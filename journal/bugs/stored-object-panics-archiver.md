# A read at a time before 1970 ended three archivers

**Found by** an independent test, and its relatives by reading.

**Symptom.** One `GET` panicked an archiver, and the retries of the query two more.

**Cause.** `findSeq` trusted a segment's name to say that it has a later edit, and indexed -1. Readers trusted names and the lists of parts in the same way elsewhere, and an object was not bound to its key.

**Fix.** `object.DecodeSegment` compares each segment with its name, and checks its order, seqs and lists of parts, before any reader sees it. Names with an inverted range are ignored. New objects contain their key.
A gateway refuses a fragment that makes no progress.

**Cost.** About 80 bytes an object. An object of 0.4.0 that was moved to another document with its name is not recognized.

**Tests.** `TestReadAtATimeBefore1970GivesTheEmptyDocument`, `TestForgedObjectsEndNoReadAndNoRestoreWithAPanic`.
