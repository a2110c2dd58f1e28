# A commit waits for a throttled transfer

**Found by** a tester, which is a model. It is open.

**Symptom.** One follower was down while 8 documents each got a snapshot of 30 MiB. The other then lost its disk, and both started.
The documents were writable after 15 to 18 s, and the promise is 10 s.

**Cause.** Neither follower acknowledges an edit before it has the whole state, and those transfers share `transfer_mbit`.

**Why it stays.** The two promises conflict. A follower that acknowledged without the state could not serve the edit after the loss
of the owner's disk. So one copy of each document, 240 MiB, must leave the owner first. At the default 134 Mbit/s that takes 15 s in any order.
Sending one document at a time would help the first ones, but not the last. Exempting these transfers would break the limit,
which protects the edits of other documents on the same link. No change was tried.

**Test.** `TestDocumentIsWritableWhileBothFollowersAwaitATransfer` is expected to fail.
