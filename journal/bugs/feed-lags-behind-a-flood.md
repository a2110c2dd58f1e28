# The change feed lags behind another tenant's flood

**Found by** an independent test. **Open.**

**Symptom.** One tenant reads a document of 500 kB over 40 connections, and another edits 3,000 documents at the same node. The node does not report `overloaded`, but 1,393 changes took over 30 s, and the slowest 49 s.
With 0.4.0, 883 did, and the slowest took 41 s. These are single runs, with the cluster and its clients on two cores. No change is missed.

**Cause.** Publications are background work, which runs at 1/64 of its speed from a delay of 8 ms, or while [a tenant waits for its share](../decisions/writes-before-repairs.md). A round for 3,000 documents has an estimated cost of 0.4 s,
which then takes 24 s, and `publicationInterval` leaves it 10. The archive's uploads share that pace.

**No fix was tried.** The publisher needs a pace of its own, with a lower bound. A higher class would send smaller batches, whose cost at full size has not been measured.

**Test.** `TestChangesArriveInTimeWhileTheirOwnerHasADelay`, which is expected to fail.
