# The change feed lags while a home shard has no quorum

**Found by** a benchmark, which measured 73 and 77 s. **Open.**

**Symptom.** An edit is acknowledged, and the feed has it only after its document's home shard has a quorum again. The guide promises 30 s. An overloaded node delays the feed too.

**Cause.** A cursor is a position in each home shard's log, so a change must be committed there.

**No fix was tried.** Publishing elsewhere would need positions that a cursor does not have, and refusing edits meanwhile would break P5. No change is missed.

**Test.** `TestChangeArrivesInTimeWhileItsHomeShardHasNoQuorum`, which is expected to fail.
