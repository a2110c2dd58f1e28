# Mass opens

## Problem

In `scenarios/faults/restart-stored.toml`, one of three nodes with 200,000 replicas restarts, and the bench writes to every document, 2,048 at a time. P5 allows 10 s, and it took about 25 s.

## The limit

| bound | how it is counted | time |
|---|---|---|
| The start | Reading and indexing the catalog on two processors, and joining | 1 s |
| Round trips | 2,048 in flight, with 30 ms for a resumed term and 70 to 90 ms with an election | 5 to 6 s |
| The event loop | Every node takes part in every document, and has one loop. 8.5 s allow 42 µs a document | |
| The network | 200 to 350 bytes a document and node, at 200 Mbit/s | 3 s |
| The generator | It used 1.1 of its 4 cores | No limit |

The round trips alone give about 6.5 s, so the goal leaves little for queues. The loops are the limit: the busiest was 92% busy, at about 60 µs a document.

## Changes

The figures are CPU time for a document in µs, on the three nodes, from single runs of a driver that repeats the scenario's restart on stored disks. They had four cores of a busy machine, and
vary by 15%. The restarted node is the second. Changes in one row were not measured apart, and their shares come from the profile before them.

| change | µs |
|---|---|
| With [marks outside the log](duties.md) | 141, 145, 124 |
| Followers are evicted after their first edit; sweeps and the backlog do not read loaded replicas; an election's control entries are dropped at the close (13% in one document of three) | 115, 114, 95 |
| The collector keeps its headroom (24 collections became 10); states in the catalog's entries instead of two maps; local reads without a route; close notices in the background | 100, 104, 81 |
| Eviction in the turn of the edit; elections without a route; tags for the catalog's search | 111, 101, 85 |
| Owners close early | 87, 90, 76 |

The catalog is read and indexed on two processors without collections. That took its load from 1.13 to 0.46 s in those profiles, and an idle restart takes 1.1 s.

On 32 quiet cores, the scenario itself took about 17 s after the first row, and 14.3 s after the last. With profiling it took about 17 s both times.

`BenchmarkStoredLifecycle` shows the price. Its 40,000 documents stay open, so their followers are evicted in vain. It gives the CPU time of three nodes in µs, from single runs on the same busy cores.

| build | open | first edit | close | restart and write |
|---|---|---|---|---|
| e71937df | 103 | 98 | 419 | 264, without most closes |
| After these changes, two runs | 145, 143 | 125, 132 | 275, 257 | 280, 268, with early closes |
| The goal | 80 | 40 | 50 | |

Two thirds of the open's rise are collections, because a [small heap now has less headroom](heap-size.md). A close with its summary is about 30 writes of the store on all replicas, so 50 µs needs fewer keys.

## Wrong guesses

- Eviction from a queue of 8,192 followers cost 5% of the loop in cache misses. Evicting in the same turn costs as much in the profile, because the write of the state moved there. It stayed because it has less state.
- Closing owners late, after the mass open, looked free. Their 4.5 KB each made a collection take 0.8 s instead of 0.2 s, and the memory budget closed them in the middle anyway.
- The driver's clients connect to the restarted node. The bench's have failed over and stay at the next site, whose loop then is the gateway for 61% of the documents and routes most of those.
  So the direct path for local owners gained less in the scenario than in the driver.
- Polling `/metrics` starts a census, which was a tenth of the first profiles.

## What stands in the way

The busiest loop needs 60 µs a document and has 42. Its profile is flat, and is bound by cache misses: a document takes about 150 allocations and 17 KB on each node.

| part of the busiest loop | share | what could remove it |
|---|---|---|
| The gateway, three tiers of feeds, and routes | 45% | One tier for a session whose node is the site's router; one request for an open with its first edit |
| Allocation, which overlaps the other rows | 25% | Half is the first touch of pages while the heap grows from its idle size |
| Raft messages | 20% | The first edit's commit can confirm the open, which saves four of eight messages. The open would then follow the ack |
| Decoding and writing replica states | 12% | Scalars apart from the configuration |

At the restarted node, elections and the surveys of the documents that were written during its start add about a third. Terms that are unique to a boot would remove two of its three round trips.

Typists had a p99 of 182 to 218 ms during the scenario, and about 70 ms afterwards. Admission starts 128 requests in each delay of the loop, so 15,000 opens a second imply a delay of 8 ms at each hop.
A lower count would shorten that, and also the batches that the throughput needs.

## An idle node

`BenchmarkStoredRecovery` with 200,000 documents now takes 2 minutes instead of 11, because the feed leaves no debt. In two runs on four busy cores, a restart took 0.8 and 1.3 s, and raised a typist's p99 by 0.5 and 7 ms.
The three nodes then used 2.4 and 4.1 s more CPU time than when idle. A profile showed mostly the wake-ups of small frames, and no sweep.

A status raised that p99 by 20 ms. The census then assessed each member once instead of four times, and decoded into one reused state. That cut its CPU time from 20 to 15 µs a document, and the rise to 14 ms,
on a busier machine. The goal is 10 ms. Counting ordinary closed replicas by placement would need no decoding, but the boots of their allocations are only in the states.

## A fleet

One run of `stored-documents` at ffe18a9b on 32 quiet cores, with `--disk emulated`, had 36 nodes and 300,000 closed documents, and no violation. All 131,401 affected documents were writable 4.5 s after the heal, which is 29,000 a second.
Typists whom the fault did not hit had a p99 of 28.1 ms, against 23 to 26 ms for all typists in each second before it. That of all typists was 190 to 260 ms during the writes after the heal, and up to 46 ms during repairs and returns.
