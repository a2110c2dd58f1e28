# A closed y-websocket connection held an update outside the memory budget

**Found by** a model that read the code. It was reproduced on a gateway with a full budget, and not on separate processes.

**Symptom.** A node without memory for a held update closes its connection, but kept the update for a minute without a reservation. Closed
connections have no limit, so nothing bounded that memory (I10).

**Cause.** `retryHeld` never repeated the failed reservation.

**Fix.** It repeats the reservation before each wait. At first it discarded what that did not cover after 5 s, which broke YWS-3. It now
[charges the rest to the budget regardless](held-yjs-update-discarded-without-memory.md), which stops the admission of connections.

**Cost.** Updates of closed connections take memory from new connections and requests, which get a retryable refusal sooner. This was not measured.

**Tests.** `TestChangesOfClosedConnectionsExceedTheMemoryBudgetByAtMostOne` and `TestUnreservedChangeOfAClosedConnectionIsReservedOnceMemoryIsFree`.
