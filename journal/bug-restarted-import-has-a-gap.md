# An import that a late chunk had restarted could lack edits

**Found by** models acting as independent testers, by reading. It was not seen on real processes.

**Symptom.** In a unit test, an import accepted the last chunk of a transfer without three of its commands.

**Cause.** A sender skips the entries that the receiver has acknowledged. A late first chunk of another transfer can empty the import, and a late copy of this transfer's first chunk then takes it over again.
The check for consecutive entries does not apply to the sparse part of a log.

**Fix.** Each chunk names the index up to which its sender has skipped, and an import that lacks it fails.

**Cost.** One field in each chunk.

**Test.** `TestRestartedImportRefusesAChunkThatFollowsSkippedEntries`.
