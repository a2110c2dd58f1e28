# An import that a late chunk had restarted could lack edits

**Found by** models acting as independent testers, by reading. One then showed it on real processes. 6312968 has it too.

**Symptom.** Two reset connections delivered late during a transfer. The new follower lacked about 75 of 400 acknowledged edits, and panicked as the owner.
After another move, all three replicas lacked them.

**Cause.** A sender skips the entries that the receiver has acknowledged. A late first chunk of another transfer can empty the import, and a late copy of this transfer's first chunk then takes it over again.
The check for consecutive entries does not apply to the sparse part of a log.

**Fix.** Each chunk names the index up to which its sender has skipped, and an import that lacks it fails.

**Cost.** One field in each chunk.

**Test.** `TestRestartedImportRefusesAChunkThatFollowsSkippedEntries`.
