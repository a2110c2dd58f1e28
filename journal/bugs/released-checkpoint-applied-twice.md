# A checkpoint of 6312968 was applied twice after the upgrade

**Found by** a model acting as an independent tester.

**Symptom.** Under 6312968, a checkpoint of three offline edits was resumed and not replaced. The document then forgot its client and got a snapshot.
After the upgrade, a second `Resume` stored the edits again, and `Flush` returned nil.

**Cause.** An edit without a `KnownSeq` got the current seq, which claims that nobody has sent it before.

**Fix.** A checkpoint has a `Version`. The edits of one without it are sent with a `known_seq` of 1, so a document that may have forgotten their client answers `client_expired`.

**Cost.** Such a checkpoint also gets that error if it was never resumed, because nothing distinguishes the two cases. The application keeps the edits.

**Test.** `TestCheckpointOfAnEarlierLibraryMayHaveBeenSentAtAnyTime` in `client`.
