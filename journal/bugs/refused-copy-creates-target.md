# A refused copy creates its target

**Found by** an independent test. **Fixed for the content. Open for the ID.**

**Symptom.** A copy timed out, its source was deleted, and its repetition at another node got 410. The first attempt then created the target with the deleted content.

**Cause.** Only the source refused the repetition, and nothing excluded an attempt that had already read it.

**Fix.** An attempt reserves the target, checks the source again, and then writes. A repetition that the source refuses aborts the reservation first, or answers 200 if the copy has finished.
A read of a reserved ID gets 404. See [the decision](../decisions/copy-reservations.md). It needs cluster version 6.

**Cost.** One more commit at the target and one more read of the source. On three emulated sites and a loaded machine, in three alternating runs, the median copy of one edit took 66 to 84 ms instead of 53 to 63, and that of 16 MiB 373 to 573 ms instead of 373 to 548. A refusal asks the target's home shard, and so is retryable while that is down.

**Tests.** `TestCopyHasNoEffectAfterItsRepetitionIsRefused`, `TestAbortedCopyExcludesAnAttemptThatSharesItsReservation`.

**Open.** A reservation registers the ID, with the source's label, so it has a location and is listed. The next write or backup makes it an empty document. Subdocuments that were copied before the refusal stay.
A home shard cannot forget an ID (I6), and no transaction spans documents. `TestRefusedCopyLeavesNoID` is expected to fail.
