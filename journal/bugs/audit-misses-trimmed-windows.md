# The audit sometimes trimmed no window

**Found by** a model, in a run of the tests at a load average of 100.

**Symptom.** `TestPromisesHoldUnderFaults` had no violation, but failed because no request got `already_applied`.

**Cause.** By reading: a trim needs two steps of 32,768 edits, and a step does not count the edits that are in flight. The load had only 2,504 edits to spare, which is ten of its concurrent batches.

**Fix.** The load has one more full window for each concurrent client.

**Cost.** The audit writes those additional edits.

**Test.** That test still requires the answer.
