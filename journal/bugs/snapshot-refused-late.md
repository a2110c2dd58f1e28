# A small snapshot was refused only after 5.7 s

**Found by** a model acting as an independent tester, in its record of requests under faults.

**Symptom.** 3 of 60 snapshots of a few bytes got their `unavailable` after 5.2 to 5.6 s.

**Cause.** The gateway reads the document to check a snapshot, and then always left the write at least a second. A read that ended just before the deadline so extended it.

**Fix.** The write gets only the rest of the deadline. The additional second remains for a check that has already exceeded it, because a large Yjs document could otherwise never get a snapshot.

**Cost.** None is known. Nothing was measured.

**Test.** `TestCheckAndWriteOfASnapshotShareOneDeadline`.
