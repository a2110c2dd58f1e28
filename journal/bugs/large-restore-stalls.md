# A restore of large documents stalled in an idle cluster

**Found by** a model acting as an independent tester.

**Symptom.** Between documents of 128 MiB, a restore made no progress for 36 to over 158 s, and once ended with its own HTTP timeout.

**Cause.** The part was charged 2.7 s of background work. The pacer computed the following pause once, while that same part had raised the
node's delay, so the pause was up to 64 times as long and outlasted the load.

**Fix.** A pause of deferred work of any class is computed again every 250 ms. One request is charged at most 1 s, so that the pause of a node that
really is busy stays below the command's timeout.

**Test.** `TestPauseAfterACostlyStepEndsWhenTheNodeBecomesIdle`.
