# A restore into an empty document kept its history

**Found by** a model acting as an independent tester.

**Symptom.** A client created a document and followed it. A restore then filled it, but `history_id` stayed the same, and the subscriber never got the snapshot.

**Cause.** A restore relied on its new group for a new `history_id`, but the owner accepted parts for any document at seq 0.

**Fix.** Before the first part, the owner refuses clients, commits a configuration of the next generation, ends its subscriptions, and waits until the
home shard has that record, so that a later revival cannot reuse the generation. It checks the part before any of this.
Refusing the restore was rejected: merely opening a document creates it, and a deleted ID is never reused, so one early client would
have made a document impossible to restore under its ID.

**Cost.** Two more commits for such a document, one of them in its home shard.

**Tests.** `TestRestoreIntoAnEmptyDocumentEndsItsHistory`, `TestEitherARestoreOrAConcurrentFirstEditFillsAnEmptyDocument`,
`TestRefusedRestoreKeepsTheHistoryOfAnEmptyDocument`.
