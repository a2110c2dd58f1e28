# A home shard's record count was too low after a crash

**Found by** a model acting as an independent tester, by reading the code.

**Symptom.** After a crash the count lacked the creations since the last checkpoint. It guides generated IDs and estimates the shard's size.

**Cause.** A record was written at once, and the count only at a checkpoint. A creation that was applied again found its record, and counted nothing.

**Fix.** The count is written together with each new record, which costs one small write for each creation.

**Test.** `TestHomeShardKeepsItsRecordCountAfterACrash`.
