# What a node adds without a fault

## Problem

The full-size workday of 0.4.0 had acks of 23.5, 240 and 1,216 ms at p50, p99 and p99.9, against 16, 159 and 218 on an idle machine. The suspects were the collector,
long turns, flushes, syncs and the number of wake-ups. All local figures here are single runs on a shared machine unless they say otherwise.

## Where the time goes

The workday's mix ran without faults, with real syncs, the feed and a real S3 server. `perf` sampled a node every 0.5 ms, and consecutive samples in one callback gave its stalls in CPU time,
which other processes do not disturb. Execution traces gave the waits.

| rig | ack above its path, p50 / p99, ms |
|---|---|
| 10 nodes around the world, 360 edits/s, 3 cores, emulated disks | 4.1 / 23 |
| 10 nodes, 2,850 edits/s, 12 cores that were half idle | 3.8 / 51 |
| 3 nodes with 7,300 connections, 1,500 edits/s and about 130,000 replicas each, 12 cores, one node profiled | 19 / 84 |
| Full size at e6dd9c0e, with its faults and 8% steal | 4.9 / 85 |

| share of that busy node's CPU time | | longest stall |
|---|---|---|
| The event loop, of which a fifth is writes to sockets | 37% | 12 ms, once in 45 s. All others were at most 7 ms |
| Accepting and closing 175 connections a second, where sessions explain 12 | 19% | |
| Reading clients' messages and answering pings | 11% | 4 ms |
| Flushes and compactions | 6% | 12 ms |
| The collector. It marks for 0.7 to 1.5 s of every 13 s | 4% | 27 ms on one processor |

So no turn is long, and the median of a busy node is queueing: an ack passes four turns and a sync. Two items were large enough to remove.

## Changes

**Refused standbys.** A node above half of `max_connections` refuses a standby only after its handshake, and each client tried again after 8, 32 and 128 s. The node's handshakes came in those waves.
Clients now wait 5 to 10 minutes after the second refusal. That change was not timed by itself.

**A status** makes all nodes scan their replicas, and then the home shards' records, at the same moment and without a pause. In the full-size run, the seconds of each status had a median ack of up to 24 ms
instead of 20, and a p99 of up to 204 instead of 170.

| change | before | after |
|---|---|---|
| The census assesses one closed replica of each *class*: the same nodes in the same order, owner and residency. `BenchmarkCensus`, both builds at once on the same cores | 1,713 ns and 5 allocations for each replica | 73 ns and 0.03 |
| The audit decodes records with shared nodes. `BenchmarkDecodeRecord`, CPU time of two alternating pairs | 0.83 and 1.36 µs, 23 allocations | 0.40 and 0.62 µs, 1 allocation |

Decoding was half of the audit's time at full size, so the second row saves about a quarter of it. Neither change has been timed by itself on many hosts.

A replica has no class while it is loaded, recovering, moving, deleted or restored, and a finding or a lag report about its key makes the census assess it alone. So does every unavailable group, which is listed by name.
The catalog now keeps the boots of its replicas' allocations, which the census used to collect. It forgets none until the next start, and the audit needs only an upper bound.

A temporary build assessed every replica, and compared it with the previous one of its class. The tests of status, drains and repairs gave 143,000 comparisons and no difference.

Pacing the scans was rejected without a run: a status already took over 10 s on the largest nodes.

## Wrong guesses

| guess | measurement |
|---|---|
| A shorter kernel time slice (`sched_setattr`) lets a woken node run sooner | Slices of 2.8, 1.4, 0.7 and 0.3 ms took turns every 5 s for 200 s. The median second had a mean ack of 22.9, 22.4, 22.8 and 24.3 ms |
| A solo editor's tail is the first edits of a document that is still elsewhere | Its excess equalled its overhead at every percentile |
| The log's inline `pwrite` blocks the loop | In 40 s the loop slept in the kernel 11 times, each for a socket's lock. That file system has no journal |
| The collector's assists | At most 11% of a cycle's marking |
| The backfill or its scans of the catalog make long turns | None of their steps exceeded 4 ms. No local node had 800,000 replicas, and no token expired in these runs |
| The fixes of 0.4.1 have a steady cost with the archive and the feed | In three simultaneous pairs on the same cores, 0.4.0 took 1,426, 1,516 and 1,358 µs for an edit, and 4beba08b 1,424, 1,469 and 1,401 |

The mean peak resident memory in those pairs was 260, 260 and 285 MB against 277, 304 and 302. A fourth pair had 311 against 275 MB, similar live heaps, and 1,224 against 1,208 µs.

## What stands in the way

- **The p99 is mostly distance.** The floor's own p99 is 178 ms. Documents with editors in two regions have 8% of the edits and a p90 of 171 ms, so they alone put 0.8% of all acks above 170 ms. The quiet seconds of the
  full-size run had a p99 of 164 to 172 ms.
- **A tab that has never typed** counts as a person [for 45 s](people-weights.md), and pulls a document toward itself. The scenario's `bots` therefore have a p90 of 138 ms at a floor of 19. Such a tab may belong to somebody who is about to type, so that rule is unchanged.
- **The hosts.** On 12 half-idle cores, the nodes' threads waited for a core for 73% as long as they ran, which is 74 µs for each of 17 switches an edit. One host has 1% of the edits, so each pause of one sets that second's p99.
- **The collector** of a node with two processors takes a quarter of each in bursts of 10 to 27 ms, and Go has no setting for their length. More headroom would only make the cycles rarer, and was not tried.
- **The audit** still reads every record, and the owners of many home shards read the most.
