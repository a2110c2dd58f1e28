# A commit waits for a throttled transfer

**Found by** a tester, which is a model.

**Symptom.** One follower was down while 8 documents each got a snapshot of 30 MiB. The other then lost its disk, and both started.
The documents were writable after 15 to 18 s, and the promise is 10 s.

**Cause.** Neither follower acknowledges an edit before it has the whole state, and those transfers share `transfer_mbit`.

**Options.** A follower that acknowledged without the state could not serve the edit after the loss of the owner's disk. So one copy of each document, 240 MiB,
must leave the owner first, which takes 15 s at the default 134 Mbit/s in any order. Only exceeding the limit helps.

**Fix.** The transfers that a group needs for a quorum, and no further one, bypass the limit at both ends, in the class of reads. Other transfers wait while those use the rate.
The edits of other documents do not depend on the limit, because the uplink paces large messages and sends small ones first. A document that only a repair has opened keeps the limit.

**Tests.** `TestDocumentIsWritableWhileBothFollowersAwaitATransfer` and `TestOnlyOneTransferOfAGroupExceedsTheRateLimit`.

**Still open.** With real nodes on loopback and four busy cores, the 8 documents were writable after 3.9 and 6.9 s, and with 0.4.0 after 3.4 s (single runs). On an uplink of 512 KiB/s, a snapshot of 8 MiB takes 27 s in the simulator, and one copy needs 16.
