# A large edit and its digest counted as retries of each other

**Found by** a model acting as an independent tester. The previous release has the bug too.

**Symptom.** A client sent 200,000 bytes and their 8-byte XXH64 under one `client_seq`, in either order. Both were acknowledged, and only the first was stored.

**Cause.** The receipt of an edit above 128 KiB is the hash of its digest, which is also the receipt of an edit with those 8 bytes.

**Fix.** The receipt of a large edit is its digest, and that of an 8-byte edit is its inverted hash, so neither matches the other.
Receipts of earlier releases still match. For those, the owner also compares the sizes if a retry or its original is large.

**Cost.** One read of the log for each retry of a large or an 8-byte edit.

**Still open.** The size comes from the applied log. So it is not compared after a snapshot has replaced the original, or for the edits that an alias shares.
After a snapshot, 6312968's receipt is all that remains of either edit, and it is the same for both, so no fix is possible.

**Test.** `TestLargeEditAndItsDigestAreNotRetriesOfEachOther` in `internal/node/fabric`. The last step of `TestLargeEditIsNotARetryOfADigestWithAReceiptOfDiskFormat3` is expected to fail.

**Outcome in 0.4.0.** No ack can be proved for such a receipt, but the answer can say so. A large or an 8-byte retry that matches only a receipt of disk format 3, and whose edit has left the log,
gets `already_applied`, which means that the bytes were not compared. The edits that an alias shares get the same check. An honest retry of that kind now learns that its edit is saved, but not its seq. The test passes.
