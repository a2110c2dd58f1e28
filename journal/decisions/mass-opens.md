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

The round trips alone give about 6.5 s, so the goal leaves little for queues. The loops are the limit.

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

## From 14 s to 11 s

After those changes the busiest loop needed 60 µs a document and had 42. Its profile was flat and bound by cache misses, so each further change removes work instead of speeding it up.

The figures are µs of the event loop for a document at Warsaw, Barcelona (restarted) and Lisbon. They are from single runs of the bench itself, with 120,000 documents and `perf`, on four cores of a busy machine.
The generator's CPU time did not change with the code, so it shows the noise. Changes in one row were not measured apart, and their shares come from the profiles before and after.

| change | loops | generator |
|---|---|---|
| None | 72, 62, 76 | 63 |
| A writer's first commit confirms its open | 58, 52, 60; and 52, 47, 55 | 54; 50 |
| An exponential search of the catalog's tags, and its last result (5.8 µs became about 3); a closed follower appends without a load (about 2 µs); 16 calls of fingerprints instead of 8. This window is later, and includes the comparisons | 60, 55, 67 | 64 |
| The first edit shares the first commit of an election (about 4 µs, and one of four round trips); comparisons wait while the node is loaded (4); no record in the answer and no placement for a writer (3); no lookup for a queued notice (1) | 42, 37, 40 | 51 |

The simulated case has a fixed cost for each message, so its figures are exact. Its restarted node has lost the closes of two thirds of its replicas, which makes it a test of the surveys.

| change, each on top of the last | last write |
|---|---|
| None | 13.3 s |
| The changes above | 12.5 s |
| A founder that has no checkpoint yet campaigns without a pre-vote | 11.2 s |
| A recovering replica gets a small append after its recovery, and its leader sends no heartbeats until then | 10.1 s |
| After an election with a tail, the first edit announces the first commit | 9.8 s |
| The held append outlasts the replica's idle timeout | 9.6 s |

On 32 quiet cores, the scenario took 13.0 s after the third row of the first table, beside a second run. After all changes it took 11.0 s on a machine that had just started, and 9.9 s in the next run there.
Such a virtual machine pays for the first touch of each page, which was up to a sixth of a loop.
Those runs had 64098028, and were interrupted before their verification. Two complete runs of 0ca325b6 took 10.85 s and then 10.67 s, so **P5 is still missed**. Whether a change between the two commits
or the host explains the second run's 0.8 s is not known. The first candidate is 787eae67, which changed the scheduler's shares under load.

**A writer** is an editor's session that skips the history. Its subscribing read and three tiers of feeds were a third of the busiest loop, and most writers close before they use them. The owner now returns the seq before a new
edit, which is linearizable because the edit was ordered after the open arrived. A retry proves nothing, so it is followed by the ordinary read. A writer that stays pays for its read 250 ms later, so the gain is only for those that close,
as backends and the bench's probes do. The rule applies above 200 writers a second. A threshold on the node's delay would switch off as soon as it worked.

**Sharing the first commit** changes no rule of Raft, because a leader may append at any time. The owner used to wait for its first commit only to know that its state machine was current, and a wholly applied log shows that too.
A simulator seed found that a retry on this path was acknowledged without `stored_at`, which was fixed.

| rejected | why |
|---|---|
| Terms that are unique to a boot | They need room between two terms, so each election and each epoch that clients see would change. They would save the remaining round of votes |
| A vote request that carries the edit | With three voters, one acceptance is an election. But the candidate would have to order the edit before it may store it |
| Profile-guided optimization | In concurrent runs, the nodes used 4.07 times the generator's CPU time with it, and 4.02 without. The loops wait for memory |
| Touching the heap's next pages outside the loop | The runtime would not know that they are resident, and would never return them |
| Loading a recovering replica to hold its append | A test forbids that load, rightly. A map holds the messages instead |

A wrong guess was that the restarted node recovers within a second. Under this load it took 4 to 11 s, because each document that is written before its fingerprint has an answer needs a survey.

## What stands in the way

This section is of release 0.4.0. [Release 0.4.1](#release-041) has the changes since.

The steady rate is 23,000 documents a second, with loops that are 89, 73 and 94% busy. The start and the surveys cost another 1.3 s. These figures are of 64098028. So the limit is about 180,000 replicas, and less on a slower processor.

| part of Warsaw's loop, 38 µs a document | share | what could remove it |
|---|---|---|
| Decoding and writing replica states | 22% | Scalars apart from the configuration, and a tail's flag apart from both. That is a new stored format |
| Raft messages | 22% | No votes after a restart |
| Loading an owner and ordering its edit | 20% | Fewer and smaller objects for an owner |
| Allocation, which overlaps the other rows | 17% | The same |
| The early close | 10% | A close without a checkpoint |
| Writes to sockets | 6% | Another goroutine, which would wait behind the collector |

Typists had a p99 of 182 to 218 ms during the scenario when it took 14 s. Admission starts 128 requests in each delay of the loop, so 15,000 opens a second imply a delay of 8 ms at each hop.
A lower count would shorten that, and also the batches that the throughput needs.

## The other goals at 0ca325b6

`docs/performance.md` has the results. These profiles of `BenchmarkStoredLifecycle` are of 0f3e6d1f, in µs on all three nodes.

| step | total | where it goes |
|---|---|---|
| Open | 121 | The collector 34, because 40,000 open documents grow the heap. The owner's load and subscription 21, two closed followers 8, and the tiers of feeds and reads about 25 |
| First edit | 102 | The collector 17. Two closed followers 18, half of it their state. The owner's ordering, proposal and commit 23, its state 5, and the delivery 4 |
| Close | 182 | Two followers load, apply and store their tails 44. The owner 17. The summary in the home shard about 30. Memtable flushes 18, and the wake-ups of paced steps about 20 |

`power-loss-stored` took 7.9 s beside two other runs and with 3% steal, where an earlier build had 6.0 s on a quiet host. It was not profiled, so a regression is not excluded.

## An idle node

`BenchmarkStoredRecovery` with 200,000 documents now takes 2 minutes instead of 11, because the feed leaves no debt. In two runs on four busy cores, a restart took 0.8 and 1.3 s, and raised a typist's p99 by 0.5 and 7 ms.
The three nodes then used 2.4 and 4.1 s more CPU time than when idle. A profile showed mostly the wake-ups of small frames, and no sweep.

A status raised that p99 by 20 ms. The census then assessed each member once instead of four times, and decoded into one reused state. That cut its CPU time from 20 to 15 µs a document, and the rise to 14 ms,
on a busier machine. The goal is 10 ms. Counting ordinary closed replicas by placement would need no decoding, but the boots of their allocations are only in the states.

## A fleet

One run of `stored-documents` at ffe18a9b on 32 quiet cores, with `--disk emulated`, had 36 nodes and 300,000 closed documents, and no violation. All 131,401 affected documents were writable 4.5 s after the heal, which is 29,000 a second.
Typists whom the fault did not hit had a p99 of 28.1 ms, against 23 to 26 ms for all typists in each second before it. That of all typists was 190 to 260 ms during the writes after the heal, and up to 46 ms during repairs and returns.

## Release 0.4.1

All figures here are from a shared machine with a load average of 90 to 160 on 32 cores, so only alternating runs compare, and they vary by 30%.

**Did the release's fixes cost anything?** Profiles of the scenario with 0.4.0 and with 36f8708e differ in two places. The scan for deletions before cluster version 5 began 5 s after each failover of a
home shard, and took 1.8% of the loops. It now waits for up to a minute while requests do. The accounting of loaded bytes takes 0.2%, and stays. Fences and attempts do not show.

A driver repeated the scenario's restart on stored disks with 80,000 documents, on four cores, three times for each build in turn:

| build | µs of CPU time for a document on all three nodes | the same over the driver's own | last write |
|---|---|---|---|
| 36f8708e | 259, 262, 247 | 7.2, 7.7, 7.0 | 8.2, 9.7, 7.6 s |
| The changes below, without the parse error and the reused buffers | 192, 192, 191 | 6.5, 6.6, 6.5 | 7.5, 7.4, 6.7 s |

So the gain is between a tenth and a quarter, because the driver's own time fell too. The noise hides any single change, so each one's gain is a share of the loops in single profiles.

| change | share before and after |
|---|---|
| Prefetching the replicas and catalog entries of 32 messages, closes or checks at a time | Raft messages 25.7% and 21.0%, with the next row; early closes 9.1% and 5.9%; checks of stalled members 3.7% and 1.2% |
| Members share the block of their state, and a message to a closed replica borrows one block | A lookup has 2 allocations instead of 5, and a borrowed one none. The blocks were 12% of the allocated bytes |
| A closed follower votes for its last owner and takes the term's first edit without a load | Loads, evictions and their deferred writes were 7%, and the closed vote and its append are about as much of the smaller total. It saves 2 KB of garbage for each election, and its own gain was not measured |
| Above 2,000 writers a second, none subscribes at once. Before, 200 a second did | Local deliveries 2.5% and 1.0%, and their reads of the store 1 to 2% and under 0.7% |
| The scan for early deletions yields | 1.8% and none |
| The heap profile samples every 4 MiB instead of 512 KiB | 1.1% before |
| A Yjs parse error is formatted on demand | The parse took 1.1% before, and was not measured again |
| The start: a faster pass over stored states, nodes found by pointer, a sort on two processors, reused buffers | The catalog of 200,000 replicas took a median of 983 and 734 ms in five alternating runs |

**The closed vote is no new rule.** `VoteWithoutCore` covers a subset of the cases in which a `Core` grants its vote, and a seeded test compares the two. The vote is stored and synced as before. The follower starts no
timer for the candidate, so a request that arrives meanwhile loads it and waits for the expected owner, as it does for any closed group.

**Prefetching** needs ten lines of assembly for each architecture, because Go does not export the instruction. It costs 0.5% of a node's CPU time in profiles of ordinary editing on many hosts, before what it saves there.

| rejected | why |
|---|---|
| `MADV_POPULATE_WRITE` on the heap's next 32 MiB, from another goroutine | The first touch of a huge page takes up to 5 ms in a virtual machine, and page faults fell from 7% of the loops to nearly none. But the last write came after 4.9 and 4.6 s instead of 4.2 and 4.3 s on 12 cores. The calls may hold one of the two processors; that was not traced |
| One allocation for a received message and its Raft body | Counted, not built: 0.3% |
| A filter for the home shard's lookups of new names, which are 9% of the CPU time of the node that bounds a large load | Not built. The creation reads the same blocks afterwards, so much of the cost would only move |

A wrong guess was that a restarted node with 800,000 replicas needs 47 s of CPU-bound recovery. In the run that showed this, another voter's site was paused for 20 s of that time, and surveys took an eighth of the node's CPU time.
Its neighbours were ready in 7 s.

The scenario itself ran once for each build, on 12 cores of that machine, with `perf` for the first two:

| build | last write |
|---|---|
| 0.4.0, which takes 10.7 s on a quiet host | 17.2 s |
| 36f8708e | 14.3 s |
| All but the reused buffers of the start | 12.2 s |

Those runs were interrupted before their verification, and **do not show whether P5 holds on a quiet host**. In the last one the rate rose from 7,000 a second to about 20,000 within 4 s, so the start and the surveys cost about 1.7 s.
What remains in the loops is flat: allocation 16%, of which page faults are a third; the memtable 7.5%; socket writes 5%; and a cold session for each answer 6%.

`power-loss-stored --disk emulated` took 15.1, 17.3 and 9.5 s with 0.4.0, and 11.2, 9.2 and 19.6 s with the driver's second build, alternating on four cores. That is too noisy to show a regression or a gain.
