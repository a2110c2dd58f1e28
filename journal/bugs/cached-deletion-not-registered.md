# After a revival, a repeated deletion registered nothing

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** A revived home shard had missed a deletion, and the disks with its tombstone were lost. A second DELETE got 410. After a restart, an older backup brought the document back.

**Cause.** The node answered from its route cache. The tombstone stood against the shard's live record, but was not sent to it.

**Fix.** The node registers that tombstone before it answers, also if the shard lacks the ID, where a second model tester got 503 for ever. A Locate does not, so that `revive` without `--accept-data-loss` changes nothing.

**Cost.** One write and one more read of the shard for the first such answer.

**Test.** `TestRepeatedDeletionIsRegisteredInTheRevivedHomeShard`.
