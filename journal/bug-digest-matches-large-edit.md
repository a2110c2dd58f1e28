# A large edit and its digest counted as retries of each other

**Found by** a model acting as an independent tester. The previous release has the bug too.

**Symptom.** A client sent 200,000 bytes and their 8-byte XXH64 under one `client_seq`, in either order. Both were acknowledged, and only the first was stored.

**Cause.** The receipt of an edit above 128 KiB is the hash of its digest, which is also the receipt of an edit with those 8 bytes.

**Fix.** If a retry or its original is large, the owner also compares their sizes.

**Cost.** One read of the log for each retry of a large edit.

**Still open.** The size comes from the applied log. So it is not compared before the original is applied, after a snapshot has replaced it, or for the edits that an alias shares.
After a snapshot both edits leave the same receipt, so a complete fix needs another format of windows and backups.

**Test.** `TestLargeEditAndItsDigestAreNotRetriesOfEachOther` in `internal/node/fabric`. `TestDigestIsNotARetryOfACompactedLargeEdit` is expected to fail.
