# A copy discards an acknowledged edit

**Found by** an independent test. No release has the bug.

**Symptom.** An append raced with a copy into an empty document that an earlier copy or restore had written. The append got 200, and 10 s later the document was empty. That happened in 6 of 40 races, without a fault.

**Cause.** The owner admitted clients if the applied part was a last one, although it had accepted a reservation since. The edit followed that reservation in the log, so it was discarded with the abandoned copy.

**Fix.** The owner refuses clients from when it accepts a reservation. It has no other cost.

**Test.** `TestAppendBehindAnUncommittedReservationIsRefused`.
