# The change feed lags behind another tenant's flood

**Found by** an independent test. **A regression is fixed, and the older lag is open.**

**Symptom.** One tenant reads a document of 500 kB over 40 connections, and another edits 3,000 documents at the same node. The node does not report `overloaded`, but changes take over 30 s to reach the feed. None is missed.
Without the flood, the slowest takes 14 s. The table has three runs of each build, in rotation, with the cluster and its clients on two cores of a shared machine.

| Build | Median lag, s | Longest lag, s | Oldest unarchived change at an interval of 30 s |
|---|---|---|---|
| 0.4.0 | 12, 13, 14 | 17, 26, 37 | 30, 37, 40 |
| eeb51c15 | 38, 40, 40 | 50, 50, 51 | 44, 46, 46 |
| With the fix | 12, 12, 16 | 15, 34, 46 | 30, 40, 45 |

**Cause.** Publications are background work, which runs at 1/64 of its speed from a delay of 8 ms. A round for 3,000 documents has an estimated cost of 0.4 s, which then takes 24 s, and `publicationInterval` leaves it 10.
The archive's uploads share that pace. Since 8fd854ac, [a tenant's wait for its share](../decisions/writes-before-repairs.md) counted as a delay of 10 ms.

**Fix.** That wait is the delay of only repairs and moves. Background work can thus outpace them during a flood. What that costs the writes after a heal has not been measured.

**What remains.** A real delay has the same effect. The publisher needs a pace of its own, with a lower bound. That was not tried, because the cost of its smaller batches at full size is unknown.

**Tests.** `TestWaitForAShareDoesNotSlowDownBackgroundWork`, and `TestChangesArriveInTimeWhileTheirOwnerHasADelay`, which is expected to fail.
