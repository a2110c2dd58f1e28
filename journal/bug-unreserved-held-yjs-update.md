# A closed y-websocket connection held an update outside the memory budget

**Found by** a model that read the code. It was reproduced on a gateway with a full budget, and not on separate processes.

**Symptom.** A node without memory for a held update closes its connection, but kept the update for a minute without a reservation. Closed
connections have no limit, so nothing bounded that memory (I10).

**Cause.** `retryHeld` never repeated the failed reservation.

**Fix.** It repeats the reservation before each wait, and after 5 s discards the last updates that the reservation does not cover.

**Cost.** The [open bug of an update that never had a reservation](bug-held-yjs-update-discarded-without-memory.md) now also applies while the update
waits for a dependency. For those 5 s, only the measurement of live memory counts it.

**Tests.** `TestUnreservedChangeOfAClosedConnectionIsNotHeldUntilTheRetryTimeout` and `TestUnreservedChangeOfAClosedConnectionIsReservedOnceMemoryIsFree`.
