# An owner that a batch of repairs has replaced is not told

**Open.** Seed 3016370 was the only violation in 20,000 new seeds at 997e5b8c. A subscriber lacked an edit for 15 s without an error. No edit was lost.

1. A owns a document with the followers B and C, and has one idle subscriber.
2. A partial partition cuts A off from C and D, but not from B.
3. After 25 s, C repairs the document in a [batch](../decisions/repair-batches.md) of closed ones. B votes and appends from its stored record, and D replaces A.
4. An edit commits at C and D. Nothing reaches A: C cannot send to it, and no message from B names the document. A still takes itself for the owner, and has no reason to contact a quorum.

A cannot commit or confirm anything, so a read or an edit there would find the new owner. Only listeners at A stay behind, for as long as the partition lasts.

No fix has been tried. B could refuse the batch's vote while it reaches the last owner, or pass the new record on to that owner after the commit.
