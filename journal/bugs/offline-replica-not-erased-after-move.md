# An offline replica kept a deleted document's bytes if the document had moved first

**Found by** a model acting as an independent tester.

**Symptom.** A follower of 20 documents was killed. They moved and were deleted, and the node returned 30 s later. A minute after that its files still held all 20.

**Cause.** The announcements of a deletion end after five attempts. The returning node asked its former peers, whose forwarding pointers stay live.
It released its storage as after any move, without an erasure, and never read the home shard.

**Fix.** A node that learns of its removal late reads the home shard, and repeats a failed read. Late means in a survey, while it recovers, or while it still counts itself a voter.
A tombstone erases the released storage. This path never removes a replica, and the rules for forwarding pointers are unchanged.

**Cost.** One batched read of the home shard for each such replica. Disk format 4 gains a table, with one key for each pending read.

The pending read is stored in the commit that releases the storage, and a start resumes it. While it was only in memory, a node that restarted again before the home shard answered kept the bytes until an ordinary compaction.

**Test.** `TestReplicaThatMissedAMoveAndADeletionIsErasedAtItsReturn` covers a crash, a partition, an unavailable home shard and further restarts. Each case fails without the fix.
The tester's script now finds 0 of 20 documents when the node is ready.
