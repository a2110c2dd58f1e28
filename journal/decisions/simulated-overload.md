# Overload in the simulator

## The problem

CPU time was free in the simulator, so it showed none of the collapses of [overload.md](overload.md). Seven congestion rules could be
disabled without any test failing. A collapse took minutes on several machines to reproduce, and no two runs were alike.

## Charging time

| option | outcome |
|---|---|
| Pause a node for random periods | Existing tests did this. Timers run late, but the delay does not depend on the work, so there is no feedback and no collapse. |
| Run a turn at once and delay its effects by its cost | Not built. The scheduler's queue would look drained while the turn is still being paid for, and that queue is what admission and busy notices read. |
| Suspend the turn after each event, in a coroutine | Chosen. The production `RunTurn` runs unchanged, and other goroutines and faults see the middle of a turn. A node with free CPU uses no coroutine. |

The event loop alone was not enough. In the real collapse, connections and pings took 65% of the CPU outside the loop, so the model has a run queue of
goroutines, with Go's time slice and its rule that a woken goroutine runs next.

The costs in `world/costs.go` are estimates from [cpu-per-edit.md](cpu-per-edit.md) and [gateway-io.md](gateway-io.md), and were not fitted. Scaled from a slowdown of 4,
one simulated core serves about 31,000 edits, 13,000 reads, 4,300 creations or 700 opens of 600 KB a second. A real node made about 3,000 creations a second.
The model is good for the shape of a collapse, and not for a capacity.

## The old code collapses

This is commit b45131c with the new simulator. A stand-in for `admission` had that commit's turn (16 peer events, then 8 client events, for 4 ms), and the gateway admitted everything.
One run each, seeds 9 to 17, with 30 s of load. Rates are per second.

| load | goodput | capacity | false failovers | false repairs | longest queue | drain |
|---|---|---|---|---|---|---|
| edits | 941 | 763 | 1,199 | 933 | 144 s | not within 180 s |
| opens | 17 | 26 | 10 | 0 | 8.8 s | 13 s |
| reads | 2,000 | 1,312 | 0 | 0 | 0.9 s | 0.6 s |
| creations | 175 | 184 | 0 | 0 | 5.1 s | 5.1 s |
| pastes | 25 | 38 | 0 | 0 | 0 s | 4.8 s |
| storm | 918 | 634 | 291 | 128 | 42 s | 32 s |
| downloads | 134 | 630 | 446 | 28 | 7.7 s | 64 s |
| repair | 333 | 648 | 0 | not checked | 0 s | 0 s |
| return | 678 | 1,436 | 44 | not checked | 10 s | 5.6 s |

Goodput can exceed the capacity because longer queues make larger batches, and because clients leave for other sites. With an earlier version of the model and
slower nodes, the goodput of `edits` fell to 5 of 586 and to 7 of 334. `reads` and `repair` pass on the old code, so the false failovers of a real mass repair are not reproduced.

## What it found in the new code

Each of these was in code whose own tests passed.

| finding | evidence |
|---|---|
| Handshakes were unbounded, and went before the opens of connected clients. Most were for dials that had been abandoned. | 564 of 7,101 edits a second, and 17,007 connections for 5,000 clients |
| Admitted handshakes never expired, and the first second of a burst admitted ten seconds of them. | Opens waited 6 to 20 s. An expiry after 2 s gave at most 3.6 s. One after 0.5 s doubled a storm's drain time. |
| Starting a creation is cheap, so far more started than could finish. | No creation finished in the first 9 s. |
| A relayed read got its whole content inline, once for each reader and retry. | 141 MB sent where 10 MB were needed, and no drain within 3 minutes |
| Each bulk socket was paced at the rate of the whole uplink. | A typist's p90 was 0.5 to 1.3 s, and 14 to 132 ms in an experiment that shared the rate and kept the RTT baseline longer. |
| Readers of clients kept both the loop and the readers of peers from the CPU. | The loop made no progress for a second, and peers took it for hung: up to 119 failovers. |
| Every one of several merged appends was told that it had created the document. | One ordinary seed in 2,000, with a burst of clients |
| A quarantined owner never answered the requests that it held, so their memory stayed reserved. | 2 ordinary seeds in 18,000 |
| Only the targets of moves paced them, so one node could start hundreds toward several targets. | A typist had 177 and 204 ms on an otherwise idle node. Pacing at the source gave 10 ms in the second run. |

## Which rules the tests notice

We removed 33 rules for load, one at a time, and ran the tests of their packages and the tests about load. These failed for 14, and most of the others were the congestion rules of
the links and the overlay again. Each of the 19 now has a test. Most compare an idle node with one that `Node.KeepBusy` loads, or count how many messages leave together. All 33 are in `bugs.toml`.

The overload runs alone are a poor test of single rules, because the rules overlap. These are single runs of seed 2, with 10 s of load at a slowdown of 20:

| removed rule | effect |
|---|---|
| Refusal by delay | The goodput of `edits` falls from 4,305 to 56. |
| Expiry of handshakes | The longest queue of `storm` rises from 2.9 to 17 s. |
| Shares of the classes | The longest queue of `return` rises from 2.1 to 7.3 s. |
| The pace of starts, the expiry in the mailbox, the pace of link events and of recovery's elections | None beyond the noise |

## Mistakes in the simulator

- At first only the overloaded site was slow. Its clients fled to neighbours with free CPU, and the goodput was eight times the capacity.
- With 5,500 readers at a slowdown of 20, the refusals alone needed more than the core, and the new code's goodput was 0. That stands for 110,000 connections, which a real
  node's default memory does not admit, so the users are now limited to 20,000 divided by the slowdown. A node with a much larger budget could still get there.
- Slowdowns of 30 and 40 made the cost estimates of `Defer` wrong by as much, and moves then saturated idle nodes. Seeds now draw 10 or 20.
- A window of 15 s from the start counted the work in unfinished operations as lost: opens had 75 to 80% of the capacity, and 92 to 94% over 60 s. The first 5 s are now left out.
- A clone kept the narrow uplink of its original after the heal, which gave three false violations.
- Two seconds with four users made the capacity vary from 636 to 1,404 for one cluster. The first steps now run longer.
- A client's message first cost as much as a peer's. Decoding ten times the capacity then took more than the readers' half of the core, and queues grew to 17 s. It now costs the measured 3.4 µs,
  which shows how near that limit is.
