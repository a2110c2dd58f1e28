# The cost of a crash and a return

## Problem

In the full peak, the crash and return of the busiest site kept its region saturated for a minute, and 15,245 documents
broke P5. `scenarios/faults/busy-site-crash.toml` is one such region: 28 nodes, 25,400 open documents and 9,300 edits/s. On
12 shared cores, seed 2 had an ack p99.9 of 40 s and a recovery of 47 s. The profile was flat, so we counted messages by type.

| messages in 4 s, after the return | cause |
|---|---|
| 90,000 heartbeats, against 64,000 appends | One stalled member made its owner send a heartbeat to every member each 200 ms. Recovering replicas and learners that wait for their state are stalled by the thousand. |
| 20,000 to 45,000 queries, for 45 s | One replica that differed repeated the comparison of all replicas shared with its node. The logs of an active group always differ. |
| 11,000 wake signals | Each such difference woke an owner that was already replicating. |
| Up to 4,000 elections by owners | I8 started a new term for each returning follower. |
| 15 messages for each publication | A home shard sent commit notices, and few updates share a command when there are 1,024 shards. |

## Changes

1. **No needless work.** Heartbeats go only to the stalled member, with backoff. Comparisons wait for the recovery and repeat single
   replicas. A recovering replica holds an urgent message instead of dropping it, and is not loaded for any other.
   An owner keeps its term if the follower's log is intact (below).
2. **A better measure of load.** `Clock.Backoff` averages over turns, so it forgets a stall of 100 ms after a few dozen quick ones. Repairs ran
   at 60 a second on each node while the ack p99 was over 500 ms. `Clock.BackgroundPause` weighs a stall by its duration.
3. **Typists first.** Only about a quarter of the displaced documents get an edit during the outage. Pacing the other sessions' opens
   helped the failover but not the return, when a new client writes to every document. A window of 256 opens for each node
   replaced the pacing (which is in `3cd183d`), and a reconnected client with an edit skips its queue.

Seed 2 with `--disk emulated`, on four 8-core hosts that each ran the versions in turn. The first two hosts had `--rate-scale 0.6`.

| version | ack p99.9, ms | failover p99, ms | longest recovery, s | false failovers |
|---|---|---|---|---|
| `a59d49b` | 3968, 4056 | 2376, 2392 | 10.5, 12.6 | 490, 1086 |
| `3618bf1`: change 1, and a cheaper edit path | 1744, 694, 1552, 914 | 948, 676, 1920, 684 | 4.0, 2.8, 2.9, 1.7 | 0, 0, 0, 0 |
| and change 2 | 966, 1964, 1536, 1060 | 986, 2008, 1184, 1036 | 3.4, 4.7, 3.8, 2.6 | 0, 0, 166, 0 |
| and paced opens, no commit notices | 902, 1060, 2044, 796 | 930, 918, 852, 402 | 3.3, 4.5, 3.8, 2.0 | 0, 0, 57, 32 |

The first step is the clear gain, but it was not separated from the work on the edit path. Change 2 lowers the p99 during the
repairs by up to a third, and does nothing for p99.9, which comes from the return. The window and the slow start of repairs were
not measured alone. With everything, on new seeds and real syncs:

| seeds 31, 32, 33 | ack p99.9, ms | failover p99, ms | longest recovery, s | false failovers |
|---|---|---|---|---|
| `a59d49b` | 4736, 10272, 4336 | 3976, 4336, 3120 | 9.1, 15.7, 9.8 | 868, 363, 546 |
| `2b4eb23` | 1236, 1528, 1276 | 816, 1344, 934 | 3.7, 4.5, 4.6 | 0, 1, 0 |
| `2b4eb23`, seed 2 on the same hosts | 6464, 1216, 1912 | 712, 968, 1192 | 9.1, 3.7, 4.6 | 548, 0, 0 |

The remaining tail is at the site that took over the documents, while 12,000 probes arrive at once. In the worst run it fell behind for
9 s and lost documents to its neighbour. We have no profile of that run; in a milder one the profile of such a node was flat, with 16% in
catching up the returned followers. Two further attempts, one run each on 12 shared cores, showed no gain against a p99.9 of 1,140 and
1,612 ms: an open holds its slot longer under load (1,324 ms), and comparisons also wait for spare CPU (1,276 ms).

## Keeping the term

I8 starts a new term because Raft never lowers `Match`, and a disk may have lost entries that it acknowledged. The query now
carries the asker's last position. If that entry is of the owner's term and not before `Match`, the asker's log is a prefix of
the owner's and holds all that the owner counts on, so a new term would only learn the same `Match` again. Any other answer
still starts one. The log cannot change between the query and the recovery, and a further restart queries again.
`model/recovery.pml` keeps a leader's acknowledgements across the rollback, so it never relied on the new term.

## Closed replicas

`faults/power-loss-stored` writes to 50,000 closed documents at once, so it measures cold opens more than I8, which was about a fifth
of the CPU time. Single runs, each with the other changes up to its commit:

| change | longest recovery, s |
|---|---|
| `74e584e`, 8-core host | 21.9 |
| A short-lived cache of metadata, held vote requests, a pre-vote while voters recover (a vote in a term that starts before the voter's query is spent) | 19.4 |
| The store's own log and memtable, paced home shard reviews | 13.6 |
| `2b4eb23`: elections without a `RawNode`, fewer collections, state machines loaded on first use, hints only with spare CPU | 9.7 to 12.0 in six runs; `a59d49b` had 20.7 to 26.4 in three |

The load generator now needs 7.4 to 9.0 s of its one processor in such a run, so it is close to being the limit too.

Reads of the store are 25 to 31% of the nodes' samples, spread over a dozen callers. Three small changes were tried together: lookups
through the turn's iterator, because `DB.Get` ignores the last level's Bloom filters; a metadata cache of 32,768 replicas instead of 8,192;
and sweeps that reuse decoded metadata. They moved about three points of the profile and did not lower the CPU time, so none was kept.

| seeds 302, 303, 304, alternately on 8 busy cores | `69ca952` | with the three changes |
|---|---|---|
| Reads of the store, % of samples | 31.5, 29.1, 30.7 | 27.5, 28.5, 27.5 |
| Node CPU for each edit of the run, ms | 5.7, 5.2, 5.8 | 7.2, 6.4, 5.7 |
| Longest recovery, s | 13.6, 18.7, 16.0 | 14.6, 13.1, 15.5 |

| 25,000 closed documents, three 4-core hosts | `a59d49b` | `2b4eb23` |
|---|---|---|
| Repair, s | 82, 72, 67 | 57, 47, 47 |
| Ack p99 meanwhile, ms | 148, 118, 105 | 55, 39, 40 |
| Drain, s | 54, 60, 63 | 31, 38, 37 |
| Ack p99 meanwhile, ms | 45, 57, 57 | 20, 27, 25 |

Change 2 lengthened the repair from 54 to 65 s, because the first remaining replica drove every repair. Both now share them by key, and
start after 25 s instead of 30. A drain asks for the next replacement when one has ended, instead of at a fixed rate.

## Rejected without building

- Delaying every publication after a failover by 10 s would let a repair's publication replace it. But a distant cold open would go to the
  dead owner meanwhile, and I8 relies on the home shard learning new configurations soon. Only records with a settled configuration wait, and
  only for spare CPU.
- Recovering without a write would save one write for each replica, but needs a set of all recovering replicas in memory.
