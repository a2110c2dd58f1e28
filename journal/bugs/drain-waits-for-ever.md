# The wait for a drain never ended while replicas could not move

**Found by** a model acting as an independent tester.

**Symptom.** `bivane node drain` printed the same count for ever if a split on the node or its home shard had no quorum, or if the spare failure domain was down.

**Cause.** The command looked only at the count of its target.

**Fix.** While the count does not fall, it also reads the cluster's status. After 30 s with such a fault, it names the fault and exits with 1. The drain stays in effect.

**Cost.** One status query of the cluster for each second without progress.

**Test.** `TestWaitEndsOnlyWithProofOrANamedCause`.
