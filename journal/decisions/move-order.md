# The order of a move's steps

## Problem

A document should follow within a second, and an edit in flight should wait at most 3 RTTs plus 20 ms. R is the RTT
between the old and the new site, and `follow_ms` ends with the last ack that the old owner ordered.

All figures are from `bivane-bench replay scenarios/handover.toml --scale 0.5`, where R is about 150 ms and the bound
431 ms. Each cell has seeds 11, 12 and 13, in ms.

## When to hand over

| order | follow p50 | edit in flight, p99 | mean ack |
|---|---|---|---|
| **The old owner leaves the joint configuration, then hands over** | 588, 610, 620 | 332, 343, 409 | 24.8, 24.7, 26.5 |
| It hands over inside the joint configuration | 370, 459, 372 | 616, 616, 654 | 28.8, 28.7, 30.4 |
| Only the owner moves; the companions follow later | 369, 380, 369 | 604, 614, 626 | 36.6, 36.5, 38.0 |

The alternatives, in commit 811661f, look faster only because the old owner stops sooner. The new one then needs a
distant quorum for its election and its first commits, so edits wait 4 R. In the chosen order one commit needs it.

## Round trips before the handover

A move on open took 4 R: the open, a reservation, the transfer and the joint commit. The companions were rarely
connected to the old owner, which added 2 R, as did the bulk connection for a document above 32 KiB.

| variant | follow p50 | follow p90 |
|---|---|---|
| **Both changes** | 588, 610, 620 | 718, 732, 730 |
| Without the reservation that travels with the open | 750, 780, 790 | 866, 918, 942 |
| Without transfers of up to 120 KiB on the control connection | 598, 650, 646 | 914, 906, 960 |

On 103 sites of 2 to 4 nodes, where most links are cold, both together cut the median from 954 to 780 ms. The early
reservation is wasted when the document stays, so a node sends it only to a distant owner and only while nothing waits.

## The slowest edit of a handover

On the measured RTTs with seed 73, the slowest edit was 106 ms above 3 R in `travel` and 91 ms in `handover`. Message traces of four
slow edits showed three causes. q is the new site's commit RTT, and R' the RTT from the old site to a majority of the new voters.

| cause | wait | example |
|---|---|---|
| The edit entered elsewhere than at the target, and its router kept asking the retired owner. That redirected until it heard of its removal, and then forwarded | about 4 R | Manhattan, for a move from Cairo to Secaucus: 500 ms at R = 131 |
| The new voters are far from the old owner | R + R' + 2 q | Izmir to Shenzhen: 537 ms at R = 162 and R' = 297 |
| The target is isolated. Its election, its first commit and the edit each take q | R + 3 q | Valencia to Cape Town: 613 ms at R = 174 and q = 152 |

The first was a bug. A router now sends to the target of a record whose owner is retired, and the target holds the request for its
election. In `TestEditWaitsAtMostThreeRTTsInAHandover`, where R is 100 ms, the slowest edit from the three other entry sites
went from 350, 470 and 372 ms to at most 235 ms. The scenarios gain little, because nearly all their editors are at the target:

| slowest edit above 3 R, in ms | seed 73 | 311 | 312 | 313 |
|---|---|---|---|---|
| `travel`, before / after | 106 / 52 | 32 / 32 | 174 / 179 | 147 / 151 |
| `handover`, before / after | 91 / 85 | 71 / 65 | -55 / -56 | 135 / 132 |

The other two causes remain, so the bound is missed for such sites. Two changes together should give the larger of R + R' and R + 2 q: the old
owner counts acknowledgements after it has offered the ownership, and the new one proposes edits with its first entry. Neither was built. Both
change when a replica acts as the owner, and the second needs client windows for entries that are not yet applied.

## Storms

20,000 documents arrived at one site within 10 s. On six 8-core hosts they had all followed after 35 s, with no error
and under 170 MB a node. **Bystanders missed their bound of 10 ms:** their excess p99 was 566 ms, and 172 ms when the
documents arrived over 2 minutes. In the simulator, which charges no CPU time, it is 1.2 ms, and the target's CPU profile is flat.

| change | effect by itself |
|---|---|
| Frequent messages above 16 KiB use the bulk connection | None in the simulator: p99 1.7, 5.8, 2.5 before and 1.7, 5.7, 2.5 after. It has no shared bandwidth cap, which is where this should matter. Not measured on real nodes. |
| Fewer new owners are admitted while syncs are slow | One target node on an overloaded machine: p99 722, 423, 656 before and 402, 238, 295 after. The storm lasted about twice as long, so the throttle got a deadline. |
| Compactions pause between writes (after the six-host run) | `BenchmarkPollDelay`: 92, 111, 101 gaps above 5 ms between socket polls before, and 22, 36, 22 after, at the same write rate. |

### What bystanders wait for

Mostly the target's CPU, which goes to the wake-ups and socket writes of many small messages, and its syncs. A trace of one move
showed the new owner replicating to the three retired members, dialling two of them, and offering itself again. Both are gone. The
store, the event loop and the engine changed in the same period, so the gain of this alone was not measured.

One target node's share of the storms (3,333 documents, 6 nodes, a core each, emulated disk, 30 s). Bystanders' excess p99 in ms, three alternating runs:

| commit and throttle | 333 arrivals a second | slowest follow, s | 28 a second |
|---|---|---|---|
| a59d49b, by sync duration | 42, 57, 44 | 2.7 | 10.4, 11.7, 13.5 |
| a59d49b, 100 owners a second | 42, 46, 32 | 17.9 | 10.6, 9.3, 10.5 |
| c7abadc, by sync duration | 9.9, 11.2, 10.4 | 0.9 | 4.8, 3.9, 4.1 |
| **c7abadc, 100 owners a second** | 9.2, 7.7, 7.4 | 17.9 | 4.8, 4.1, 4.4 |

The fixed rate spends the allowed settling time on the bystanders, and it is simpler. Its longer queue exposed three more faults. Large
documents could starve behind small ones, so savings now order only 4 s of arrivals. A node that filled still took its whole queue. And documents
from neighbouring sites, of which the target held a replica, bypassed admission and doubled its rate.

At full size on one 32-core machine, before that last fix, p99 went from 116 to 32 ms. Two more pairs of runs were on a host that withheld most of the
CPU: 1,040 ms and a timeout before, 1,056 and 928 ms after, and one of those settled only after 42 s. On 21 hosts it was 43 ms with six
nodes on each disk and 20 ms with emulated syncs.

## Not done

The old owner sends each of the three copies. A 100 MB document follows in 18.8 s, which is 300 MB at the transfer rate.
Relaying through the target would cut that, and the long-distance bytes of every move, by up to two thirds.
