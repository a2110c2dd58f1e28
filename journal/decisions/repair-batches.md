# Repairing and returning closed documents in batches

## The problem

A lost node has up to 200,000 replicas, nearly all closed. Each was repaired alone, which took 64 messages and 2,570 µs of CPU on all nodes together, and its return 7,820 µs.
The goals were 400 µs, 30 s for those replicas on five processors, and acks of other documents within 10 ms of normal. All three are missed.

`BenchmarkStoredRepair` measures this on six nodes with one processor each. The figures below are single runs of 40,000 to 60,000 documents on four cores of a busy machine, unless they say otherwise, so
differences under a tenth mean nothing. At the start, a repair spent 485 µs in point reads of the store (370 of them in the five replicas of the home shard), 216 in scans, 365 in the network, 176 in decoding
records and 120 in sweeps. Its 95 writes took only 100.

## Batches of ordinary moves

| option | estimate | verdict |
|---|---|---|
| A protocol of its own on stored states, with one message for each step of a batch | 420 µs at first, and 600 once the costs of the store were known | Rejected at first, as a second leader and follower that an open or a survey may interrupt. It was [built later](#moves-without-a-load) |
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

## Moves without a load

The profile of those batches was flat: a repair loaded three replicas, stored 18 states, and sent 22 messages. On a quiet machine it took 1,350 µs, at 2,400 a second.

| option | estimate | verdict |
|---|---|---|
| Raft's own steps on the stored states, one call for each step of 128 documents | 14 states, 520 µs | Chosen. Each stored state is one that a loaded replica could have stored, so an interruption needs no code: a claim is revoked, and an ordinary owner continues |
| The follower appends the next configuration in the leader's place | 11 states, 55 µs less | Rejected. It works only for three voters, and a follower would apply an entry before its own sync |
| One durable record for the batch, from which the states between its steps are derived | 4 states, 150 µs less | Not built. Every reader of the catalog, and the simulator's monitor, would have to derive them |
| Sealing the old voters, with the home shard as the arbiter | 5 states, 270 µs in all | Not built. An open of a sealed document would wait for its home shard, and old disks need new rules |

One rule is new: the configuration with the learners is the first entry of the leader's term. It is rule 18 of `model/recovery`, which holds in 27 million states, and fails if any step may start a term.
A survey or a fingerprint revokes the claim. That replaces the new term with which a loaded leader forgets the acknowledgements of a restarted member.

| measurement, one run each | before | after |
|---|---|---|
| CPU for a repair, and repairs a second, on an idle machine | 1,350 µs and 2,400, for 45,000 | 690 µs and 4,800 for 74,300; 720 µs and 4,500 for 172,600 |
| A typist's p99, and without a repair | 33 and 7 ms | 31 and 7 ms; 34 and 12 ms |
| CPU for a repair and a return, on four cores of a busy machine | 1,100 and 1,330 µs | 750 to 810 and 820 to 1,130 µs |
| Messages of its own for each document, in the simulator | 22 | Fewer than 0.1 |

The three goals are still missed. The five nodes now have 16% to 28% of the work each, so they use 3.2 of their 5 cores, and only a lower cost helps. Two further points:

- A voter of a later rank used to wake the owner's documents after 20 s, just ahead of the owner's own sweep. It now waits while another voter leads batches.
- A batch must report its records to the router, as a loaded replica does. Without that, a new owner followed its own stale route, and an open took four round trips.

## Smaller costs

Single runs of about 50,000 repairs on four cores of a busy machine went from 600 to 625 µs, in three runs, to 520, in one. A run between them, with only the first two rows and a defect in the third, took 608.
Such runs differ by a tenth, so each gain is read from the profile.

| change | µs for a repair, before and after |
|---|---|
| The retained copies get the filter of the forwarding pointers, so a new replica reads nothing and writes no tombstone | 23; none |
| A claimed state is compacted for the resident catalog once, instead of at each of its steps | 22; about 9 |
| The log reuses the buffers of both frames that are in progress | 10, and 13% of the allocated bytes; none |

The sweep also decodes into one reused state, as the census does. That gain was not measured.

A state's values and its log could not share one scan, because the Bloom filters index them apart. Recycling the memtables' chunks would save a fifth of the allocated bytes, and was not tried: scans hand out slices of them.

## The typist on one processor

These runs gave the typist's owner and its nearest follower a core each, and the other four nodes two cores together. Each is one run of 50,000 documents. `bivane status` ran without a pause.

| ack p50, p90 and p99, ms | idle | status | repair |
|---|---|---|---|
| As built | 6.3, 6.6, 7.9 | 6.8, 10.9, 14.8 | 7.0, 13.7, 26.6 |
| Almost no collections (`GOGC=1000`) | 6.4, 7.1, 8.3 | 7.0, 9.6, 15.5 | 6.7, 12.5, 22.3 |

With all six nodes on four cores, status had a p99 of 20 to 23 ms, most of which was thus the wait for a core. The collector was the wrong guess for a repair: it explains only 4 of 19 ms.

An ack passes through Go's network poller about eight times, for sockets, syncs and the emulated delays. On one processor Go polls only when no goroutine is runnable, or after 10 ms. In a trace of a repair, with six nodes on four cores,
18% of the time was over 1 ms before the next poll, 6% over 3 ms, and 3% over 5 ms. No single step causes that. By the thread's CPU time, a node had 11 turns above 2 ms and one above 4 ms in a second. To a turn come the decoding of a batch's frame,
the log's write, a slice of a flush, and the collector's marking and sweeping. Eight waits within 10 ms would need all of those together below about 1 ms, and so much smaller batches, whose fixed costs are already a fifth of a repair.
On one processor the bounds on the rate and on the typist therefore conflict.

## What stands in the way

The store takes half of the time. This profile has 43,000 repairs on a busy machine, in µs for each:

| part | cost | limit |
|---|---|---|
| Two scans for the state | 100 | Storage IDs are random, so each document misses the block cache |
| Point reads: the home shard's record, and the absent copy and pointer at the new node | 80 | A miss opens every level. One of the four reads has been removed since |
| About 55 writes, with their index, flush and compaction | 170 | Fewer durable steps, as in the last two options above |
| Encoding and indexing 14 states | 65 | The same |
| The network, and two commits in the home shard | 140 | A sweep's batch shares them, more so with more documents |
| Everything else, mostly the collector and decoding | 160 | |

The profile predates the smaller costs above, and is otherwise as flat as before. A repair still writes about 18 KB to memtables, a third of it for the two commits in five replicas of the home shard.
Storing the last two configurations in one step would save about 80 µs. It changes a rule of consensus, because a later owner could then publish the end of the move before the new voter knows of it.

The voter that is next in rank owns each document that a client opens after the failure, and repairs it as a loaded one. `destroy-stored` opens all of them with its polls, so its repairs are ordinary ones, and were not spread. They ended after 39 s in one run.
