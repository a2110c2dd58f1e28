# Moves from several owners take their target beyond its memory budget

**Found by** a model acting as an independent tester.

**Symptom.** With default settings and no fault, 360 documents of 4 MiB moved from six owners to one node. It peaked at 1,741 MiB with `memory_mb = 1024` (I10).
For over a minute it answered 429 to every read, and `/readyz` failed (LOAD-1). The same bytes took it to 919 MiB as 60 documents, and to 946 MiB from one owner.

**Cause.** `relayChunk` in `migration/relay.go` reserves each chunk unconditionally, and queues it for the egress throttle. Only each transfer's window of 4 MiB bounds its queue.
Nothing bounds the number of relays, because `admitReplica` charges a move at most 64 KiB, and each owner obeys only its own budget and `transfer_mbit`.
[The limit on retained content](relays-retain-snapshots.md) counts only what the stream omits.

**Fix.** A relay with unacknowledged chunks counts with its window, or its document's size if that is smaller. Beyond [a fraction of the budget](../../docs/reference/placement-rules.md#transfers),
the target refuses a new relay, and the owner asks again with an empty chunk, after at most 2 s. One relay is always admitted.
The sum is separate from the reservations of the class of moves, or two nodes that send to each other could deadlock. An idle relay does not count, so an abandoned move delays no other.
The original case now peaks at 629 MiB, and none of 62 probes is refused.

**Cost.** One field in wire format 3. A refused transfer wastes the chunks of one round trip. Waiting moves do not keep their order, and a slow follower can delay moves that do not involve it.

**Test.** `TestRelaysOfManyMovesStayWithinTheMemoryBudget`. Without the fix, a simulated target reserves 41 MiB of a budget of 16 MiB.

## Automatic moves starved an operator's move

**Found by** a model acting as an independent tester, as a regression of that fix.

**Symptom.** An operator's move of 200 KB took 72 s instead of 16, behind 80 automatic moves of 8 MiB.

**Cause.** It needed the sum of all windows to be below an eighth of the budget, and automatic moves kept that at a fifth.

**Fix.** The eighth applies to operators' moves alone, within the total of a quarter. One of them is always admitted.

**Cost.** The total may exceed the quarter by one window.

**Test.** `TestOperatorMoveDoesNotWaitForAllAutomaticMoves`.
