# A stored queue above 128 MiB was never sent

**Found by** a model acting as an independent tester, in Chromium.

**Symptom.** A session had accepted 33 edits of 4 MiB. After a reload, none of the stored ones was sent, and `refusal` was `too_many_pending_edits` (SAVED-2).

**Cause.** The store keeps a batch until its last edit has an ack, so a queue can exceed the limit on pending edits. The sender submitted all of it to one session.

**Fix.** It submits what fits, and continues with another session.

**Cost.** One more open for each 128 MiB.

**Test.** "a queue above 128 MiB" in `sdk/typescript/test/claimed-queues.test.ts`.
