# A restore or a revival discarded the queued updates of clients that had left

**Found by** an independent test of the project's own admissions.

**Symptom.** A client types during an outage and leaves. The document is revived with everything that the update depends on, and the update is erased from the queue.

**Cause.** Its dependencies had been checked against the earlier history, and nothing checked them again.

**Fix.** In another history every update of an entry is held: it is stored once it has its dependencies, and parked until then. A deletion has none in its encoding, so the entry also records the insertions that its connection has sent.
A cut therefore does not overtake a paste that the new history has lost. The entry of a document that no longer exists is still erased, because an append would create it and block its restore.

**Cost.** A deletion in an entry of 0.4.0 has no such record. A restore does not undo a queued update, just as it does not undo that of a client which reconnects.

**Test.** `TestQueuedUpdateIsStoredInAnotherHistoryOnlyWithItsDependencies` replaces `TestQueuedUpdateIsNotStoredInAnotherHistory`, which required the loss.
