# Moves from several owners take their target beyond its memory budget

**Found by** a model acting as an independent tester. The bug is open.

**Symptom.** With default settings and no fault, 360 documents of 4 MiB moved from six owners to one node. It peaked at 1,741 MiB with `memory_mb = 1024` (I10).
For over a minute it answered 429 to every read, and `/readyz` failed (LOAD-1). The same bytes took it to 919 MiB as 60 documents, and to 946 MiB from one owner.

**Cause.** `relayChunk` in `migration/relay.go` reserves each chunk unconditionally, and queues it for the egress throttle. Only each transfer's window of 4 MiB bounds its queue.
Nothing bounds the number of relays, because `admitReplica` charges a move at most 64 KiB, and each owner obeys only its own budget and `transfer_mbit`.
[The limit on retained content](bug-relays-retain-snapshots.md) counts only what the stream omits.

**Idea for a fix.** None was tried. Charge each relayed move its window, or its size if that is smaller, from its admission until its relay ends or expires,
and answer `ErrBusy` beyond a fraction of the budget. Always admit one. Keep the total apart from the reservations of the class of moves, or two nodes that send to each other could deadlock.

**Test.** `TestRelaysOfManyMovesStayWithinTheMemoryBudget` in `internal/node/fabric` is expected to fail. A simulated target reserves 41 MiB of a budget of 16 MiB, and 10 MiB if all owners are at one site.
