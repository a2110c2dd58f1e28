# An applied snapshot got the terminal `deleted`

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** A TCP reset lost the owner's reply to a snapshot, which a read then showed. Another client deleted the document, and the snapshot's request got 410.

**Cause.** The router repeated the request, and treated only an append as possibly applied.

**Fix.** A repeated snapshot or move also gets the retryable `unavailable`.

**Cost.** One more attempt by the client.

**Test.** `TestRetriedSnapshotOrMoveThatMeetsADeletionIsNotRefused`.
