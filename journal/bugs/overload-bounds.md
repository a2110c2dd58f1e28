# Simulated overloads miss bounds of I10 (partly open)

This bug is only partly fixed.

## Who found it

`bivane-bench simulate overload --seed 1 --runs 18`, run by a model acting as an independent tester.

## How it showed

Five seeds failed at 6312968, three with late answers.

## Cause and fix

| symptom | cause | change |
|---|---|---|
| Answers after 8.0 and 8.8 s in `storm` | A [deferred open restarted its deadline](restarted-deadline.md) | That fix gave 4.8 and 5.5 s |
| Answers after 5.1 to 5.5 s | A request waited up to 0.7 s in its socket before its time started, and its timer was late | A busy node deducts its delay from the deadline. One `edits` seed lost 10% of its goodput, and the other gained 4% |
| Answers after 5.0 and 5.1 s, in 2 of 16 seeds of `storm` and `edits` | The deduction is at most 1 s, and a request waited up to 4.4 s in its socket | The gateway measures that wait for each WebSocket, and it counts in full. The slowest answer of those seeds took 4.9 s, and their goodput changed by -8% to +7% |
| 35% to 85% of the capacity in a `storm` whose users may not leave their site | Not established. The target accepts about six connections for each user | None |
| False failovers and late answers in `downloads`, from a slowdown of 30 | The owner's event loop made no progress for over 700 ms, which its peers take for a hang | None. A longer wait would break the failover of a hung owner within 1 s |
| 69% of the capacity in `creations`, at a slowdown of 40 | Not established | None. Neither change above affected it |
| The latency is still high 5 s after a `storm` | Not established. The target is idle for 3 s, and then uses all its CPU again | None |

With the [original strictness](weakened-load-checks.md), seeds 5, 6, 12 and 15 fail, and only seed 15 has a late answer (6.4 s).
The misses that `docs/performance-load.md` records for real nodes were not measured again.

## Test

`mailbox.TestWaitInTheSocketCountsTowardTheDeadline`, and `TestEachLoadSlowsASiteWithoutACollapse` with 5 s. Its load `storm` may miss
the bound on the later latency. `TestCreationsKeepTheirGoodputAtAVerySlowNode` is expected to fail.

## The loads `creations` and `repair` at a slowdown of 20

The test required every bound of seed 1, which met them by chance. Of the seeds 1 to 16 at 990357c9, ten miss the goodput in `creations`, with
about 84% of the capacity against a bound of 85%. One misses the later latency in `repair`. A change of timing that has nothing to do with load
made the counts eleven and two, and seed 1 was among them. The bounds are unchanged. For `creations` the test now requires a seed that
meets all of them, allows the other seeds only the known miss, and expects one to show it. Seed 1 must reach 80% of the capacity; seeds 4 and 6 reach
only 64% and 70%, as they do at 990357c9. `repair` briefly had the same rule. Its seed 1 meets every bound again, so the test requires that, as before.

## Reads that a gateway has started

With two nodes at the site, `reads` fell to 776 a second of a capacity of 914. A node refused its peer's requests whenever its own gateway's queue was 1 s long, although they pass that queue and had already
waited in their own. They are now refused only from 2 s. Seeds 1 and 2 went from 776 and 987 to 880 and 886, and the other four seeds, with one node, did not change.

## Reads that were answered in the class Control

Answering a lone empty read in its confirmation's event moved the write to its client ahead of edits. In the load `reads`, the delay of commits rose from about 40 to 300 ms,
and seed 1 fell to 776 of 914 reads a second. Only opens now take that path, and seed 1 has 1,012. The cost is capacity for empty reads: seeds 3 to 8 had 700 to 1,220 a second, and have 560 to 770, as before the shortcut.

## The false failovers in `downloads`

The simulator's CPU costs, summed by call stack, showed that half of the owner's event loop went into `addSmallPage`. It reads a few edits straight from the replica in case they are small, and
did so for every confirmation although the first edit had 1.6 MB. Each such read searched the log over parts of 128 KiB. One frame that confirmed 20 reads took 28 ms, or 840 ms at a slowdown of 30, which the peers took for a hang.
A read now uses the cache if that has or is loading its start.

| `downloads`, seeds 1 to 8 | seeds with false failovers | late answers | the typist's p90, ms |
|---|---|---|---|
| Before | 2 (92 and 192 failovers) | 1 | 394 to 5,305 |
| After | 0, and none in seeds 9 to 16 | 0 | 157 to 1,368 |

Seeds 1 to 54 of all loads, 10 s each, then had no false failover and no late answer. Eight missed the goodput, two the later latency, and one had a single false repair.

## What limits the goodput of a storm

In seed 23, 500 clients arrive at a node with a slowdown of 40. Their TLS handshakes alone need 10 s of its CPU, which is the whole measurement, and the capacity is measured without them. No scheduling can meet 85% there.
The node is not at that limit either. In 10 s it spent 23% on 108 handshakes, and 17% on accepting and closing 1,225 dials, most of which had waited for 2 s and were dialled again (with the attempt below).

An attempt kept at most 250 ms of handshakes in the queue of the class Read, so that a burst no longer makes the node refuse the opens of clients that have connected. Refusals fell by 59 to 99%, and the goodput of `opens` changed by -3 to +33%. But the goodput
of the five failing storms and returns changed by -19 to +1%, because more dials expired. It was not kept. The next step is to leave dials in the kernel's queue while the admitted ones need more than 2 s.

## The share of reads, the cache's tasks and the cost of refusals

Seeds 25 and 26 of `downloads` let an event wait for over 5 s. The owner's time by class showed the first cause, and the functions in its queue the second. Each row is one change, on top of those above it.

| cause | change | gain |
|---|---|---|
| Typists at 30% of the capacity fill the CPU with small batches. Only their events counted toward the share of Control, and not the timers and writes that cost as much. Reads got 9% of the time | The end of a turn counts as Control | The longest wait in `downloads`, seeds 15 to 30 at a slowdown of 40, fell from 5.6 to 4.7 s. The goodput of the three storms without another site rose from 87, 77 and 33% to 90, 115 and 57% |
| Each task of the cache queued one event for each 4 ms of delay, and those events were the delay | All tasks share that number, and it falls above 1 s | 4.7 to 3.9 s, and at most 1.7 s in the other 23 of seeds 15 to 38. With 1,000 queued events before, there are 200 |
| 2,284 refusals took 16% of the CPU in seed 12 of `creations` | The hints of refused reads are spaced at the pace of starts, up to 2 s | The four failing seeds of 1 to 8 went from 74, 73, 69 and 83% to 83, 85, 87 and 93% |

Charging the end of a turn three times gave no further gain. Hints of up to 3 s gave 84 to 96%, but a client that waits twice as long would have one retry within P5.
Starting fewer requests once Control waits for 100 ms halved a typist's p90 among creations, and left the goodput as it was. It was not kept, because a delay with another cause, such as mass elections, would then starve the opens of a failover.

Three faults were the simulator's. Its first sample of memory counted caches that had grown without a budget. Its gateway sent no `InProgress` for a large append. And it delivered an `Opened` only with the page
of 1.6 MB behind it, 0.56 s later, which a real gateway writes separately.

Seeds 1 to 54 of all loads now have no long queue, late answer, false failover or false repair. Eight miss a bound:

| load | seeds | what stands in the way |
|---|---|---|
| `pastes` | 4, 31 and 49, at 71 to 73% | Probably the measure. 1 MiB/s carries 5 pastes a second to two followers, which is the goodput. The capacity of 7 is from short runs, in which the second follower can lag |
| `storm` without another site | 23 and 41, at 57 and 73% | The handshakes alone need half of the time, and the clients that have connected have priority over the others |
| `storm` with other sites | 5 and 50: acks take 22 and 45 ms instead of 6, for the first seconds after the load | The documents follow their editors. The pacer's cost of a move is that of a normal core, and these nodes are 30 and 40 times slower |
| `creations` | 48, at just below 85% | Refusals |

## False failovers under pastes

A model that checked the known issues against their tests ran more seeds of that one load: `simulate overload --load pastes --duration 10s --slowdown 20 --runs 60`.

| build | seeds that miss the goodput | seeds with a false failover |
|---|---|---|
| 4b65043c | 13 | 3 |
| With the changes above | 17 | 6 |

In seed 11, both followers suspected the owner at the same moment, with "no acknowledgement within the timeout" and no reported delay. The cause was not traced further, and nothing was tried.
`TestPastesOnASaturatedUplinkKeepTheirGoodputAndCauseNoFailover` is expected to fail for both bounds.
