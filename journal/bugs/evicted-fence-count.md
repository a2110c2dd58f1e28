# A refused append could take effect after its gateway had forgotten the fence count

**Found by** a model acting as an independent tester, by reading. It was shown in the simulator, and not on separate processes.

**Symptom.** A session repeated an append after a retryable error, and got a terminal one. The first attempt could still be applied (I11).

**Cause.** A gateway whose attempt was fenced took all earlier attempts for fenced too. But its cache may have lost the count between the two
submissions, and the first attempt then has the current one.

**Fix.** A repetition stays marked as one when it is fenced, so its refusal raises the count.

**Cost.** One more commit before such a refusal.

**Test.** `fabric.TestRefusedRepetitionFencesItsAttemptWithoutACachedFenceCount`.
