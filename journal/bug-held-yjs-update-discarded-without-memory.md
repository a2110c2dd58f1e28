# A node without memory discards the updates of a y-websocket client that has left

**Found by** a model acting as an independent tester. It was reproduced on a gateway with a full budget, and not on separate processes.

**Symptom.** The memory budget, including the minimum of the class Edit, is in use for 5 s. A [held update](bug-yjs-change-overtakes-earlier-ones.md) of a closed connection is
then discarded, although it should be retried for a minute (YWS-3).

**Cause.** The update released its reservation when its check passed, and had to be admitted again.

**Fix.** If the budget has no room, it takes back the bytes that it had reserved. The cost is that such an update also skips the wait for CPU time.

**Still open.** An update that never had a reservation is discarded after 5 s. No node can keep every such update and stay within `memory_mb` (I10), because any number of
clients can send one and leave, and closed connections have no limit. 6312968 discarded it as soon as it noticed the close.

**Tests.** `TestHeldChangeIsStoredAfterTheMemoryBudgetHasFilled`. `TestChangeThatArrivesWithoutMemoryIsRetriedAfterItsClientHasLeft` is expected to fail.
