# Repairing and returning closed documents in batches

## The problem

A lost node has up to 200,000 replicas, nearly all closed. Each was repaired alone, which took 64 messages and 2,570 µs of CPU on all nodes together, and its return 7,820 µs.
The goals were 400 µs, 30 s for those replicas on five processors, and acks of other documents within 10 ms of normal. All three are missed.

`BenchmarkStoredRepair` measures this on six nodes with one processor each. The figures below are single runs of 40,000 to 60,000 documents on four cores of a busy machine, unless they say otherwise, so
differences under a tenth mean nothing. At the start, a repair spent 485 µs in point reads of the store (370 of them in the five replicas of the home shard), 216 in scans, 365 in the network, 176 in decoding
records and 120 in sweeps. Its 95 writes took only 100.

## One consensus path or two

| option | estimate | verdict |
|---|---|---|
| A protocol of its own on stored states, with one message for each step of a batch | 420 µs at first, and 600 once the costs of the store were known | Rejected. It is a second leader and follower, which an open, a survey or a quarantine may interrupt at each step |
| Appending the joint and the final configurations at once | A quarter fewer steps | Unsafe: a configuration takes effect when it is applied, so a leader of the old voters could commit the whole tail beside the new ones |
| Omitting the step with retired voters | 90 µs less | Rejected. A voter that has not learned of the end of the joint configuration needs the old half, which the home shard's record would already have erased |
| The ordinary move, with its groups in lockstep | 600 µs at first | Chosen, and it reached 1,100. No rule of consensus changed, so no model did |

A single repair is a batch of one: `reservationBatcher` merges reservations, and everything after them is the same code.

## What each change gave

| change | CPU for a repair | other effects |
|---|---|---|
| None | 2,570 µs | 1,060 a second |
| Ring order, shared reservations, no hints | 1,900 | |
| The owner of a home shard verifies updates, and the others store them unread | In the profile, 245 fell to 60 | |
| A state is stored once in a turn, records share their nodes, no announcements of a move's steps, and the resident catalog | 1,375 with the row above, and 1,145 without the audits that the benchmark's own scrapes caused | 2,160 a second |
| No announcement at all, and a close at once | No measurable change | A repair has 22 messages in the simulator |
| The second chunk of a return is charged by its size, and small states skip the question what the member has retained | | In the simulator, 512 returns a second became about 4,000. On real nodes, a return fell from 3,680 to 1,380 µs, and 15,800 took 10.9 s (one run each, on shared cores) |
| A wake ends when the repair has started, and such repairs run in the background too | | In the simulator, an empty disk refills at over 3,600 a second instead of 1,400 |
| Documents without subscribers wait in ring order | | `destroy-stored` ended after 50 and 59 s instead of 68 |

## Wrong guesses

- **The writes would matter.** A write costs 1 µs, and a read that misses the block cache 30.
- **Ring order would make a home shard's reads cheap.** They only halved. All records of a shard share the prefix that the Bloom filters index, so a read opens every recent table.
- **A quiet machine would be faster.** It took 1,350 µs there, beside three other clusters.
- **Edits wait behind a queue of repair messages.** Those now yield to edits, but a typist's p99 stayed at 33 ms against 7. It was the same with a pace of 400 µs instead of 150, and 30 ms with a quarter of
  the window. Two processors gave 23 ms. A trace shows single turns of 3 to 13 ms for 5% of the time, and the collector's marking for another 4%.

## What is left

The profile is flat, and mostly cache misses, because a repair stores 18 states on three nodes, and each step finds its replica cold. Of 1,145 µs, Raft messages and their entries take 230, the network and the scheduler 155,
storing states 110, the transfer 130, flushes and the store's log 100, the collector 65, and the home shard 65. The work on the store alone thus reaches the goal. Reaching it needs fewer durable steps, for example one
replicated record for a whole range of closed documents.

The last owner repairs a closed document, and the next voter in rank owns one that was opened. In `destroy-stored` one node therefore drives nearly every repair, while two are idle.
