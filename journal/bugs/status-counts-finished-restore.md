# Status counted finished restores as unfinished

**Found by** an independent test.

**Symptom.** After a node crashed just after a restore, its documents were `restoring` until a client read them.

**Cause.** The owner had not stored the commit index of the last part, and nothing opened the closed document again.

**Fix.** A replica whose log has the last part does not count, and the census starts an election, which applies or discards that part.

**Cost.** If that part had not committed and is discarded, only the next census counts the document.

**Test.** `TestStatusCountsNoFinishedRestoreAfterACrash`.
