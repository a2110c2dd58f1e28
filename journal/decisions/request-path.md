# The path of a request under load

## Problem

A route kept its state in one counter, which was a phase, a voter index and a backoff exponent at once. One redirect resent all its
requests, even to the same node. Requests from peers ran at the priority of commits, each hop started their timeout anew, and each edit was its
own request however slow the owner was.

The test case is a storm of 14,000 documents toward one site while a continent is cut off for 20 s, with 30 nodes on 3 cores and
24,000 connections. The first release had over 120,000 edits waiting 42 s after the heal, and 1,221 false failovers.

## Decisions

| decision | alternative, and why not |
|---|---|
| A call stays in flight until the next target is known to differ | Cancelling at each failure marks every request as abandoned, which also costs fences. |
| A retry hint holds one class of one route | A hold for the whole peer would let its queue drain completely, and then release all routes together. Not built. |
| A session merges appends, and a router does not | Appends of different clients cannot share an `Append`, and they already share a frame and a log entry. |
| A session pipelines until an answer takes 500 ms | One request at a time would add up to a round trip to each edit of a distant typist. |
| A route without a quorum waits for a voter to return | Polling caused 3,746 lookups and 4,254 redirects a second late in the partition. Waiting left 634 to 1,368 and 1,354 to 1,851, in two runs. |
| The bytes of a peer's request leave the budget at its deadline | Releasing them only with the reply leaked them in a simulated run in which the owner was quarantined. |

The window of cold routes from [network-congestion.md](network-congestion.md) is gone. At 100 packets a second, that benchmark gave 99 and
108 opens a second with the window, and 100 and 123 without. At 50 packets a second it finishes no open either way, as before this work.

## The storm

The changes above did not make the storm meet P5. The six nodes at its target get about 0.15 of a core each, and a profile showed
their event loops with only 19% of that.

| cause | evidence | change |
|---|---|---|
| Connections were accepted, held for 2 s and refused | Two thirds of 2,400 dials a second failed, and handshakes took 35% of the CPU time | They wait in the kernel for as long as edits wait, and abandoned ones are skipped |
| Busy notices were paced for a whole core | 24% of the CPU time | The interval follows the delay |
| All connections shared `max_requests` | A connection with 1,000 opens could have one or two unanswered | Only multiplexed connections share it |
| Clients forgot a notice when it expired | 4,500 pings a second for 2,900 appends, and 1,700 failed dials a second long after the storm | They remember it for 30 s |
| Clients spilled to sites that were as busy | 29,000 edits waiting 12 s after the heal, against 1,800 without spilling | See [spill.md](spill.md) |

On one host and without spilling, the first and third changes together took the slowest recovery from 19.0 to 12.6 s. The gain of each
change by itself could not be measured, because the speed of the virtual machines varied more between runs than any one change gained. Capping the
interval of `PaceStart` made no clear difference in three pairs of runs, and was dropped. So was a minimum of 16 accepts a second in
place of 50, which the runs below had: in the simulator, released clients then made 9,957 connections instead of 1,188.

These are all 18 finished runs of the next three builds and their variants. The preload is limited by the CPU, so its time shows the host's speed.

| preload | runs | runs that met P5 | slowest recovery |
|---|---|---|---|
| 19 to 25 s | 5 | 5 | 5.1 to 8.2 s |
| 28 to 34 s | 6 | 0 | 10.3 to 15.2 s |
| 36 to 50 s | 7 | 0 | 15.9 to 52.5 s in the six whose summary was read |

Those 17 summaries show every edit acknowledged, and one false failover in all. Without the storm, hosts from all three rows used
1.8 to 2.0 of their three cores, which is the intended load.

## Priority after the heal

The profile was then flat, so the next step was to count each node's events second by second. That found three more causes.

| cause | evidence | change |
|---|---|---|
| A busy node took the heal for a partial partition, because its witnesses reconnected before it did | It sent its clients away with `site_isolated`, and their writes took 26 s | A busy node needs 5 s of such evidence |
| An open was refused as a read, and its edit with it | About 30,000 opens in 20 s, for about 18,000 sessions | `Open.has_edits` admits it as an edit. Its read then follows the ack, in the class of reads |
| Each document with a queued move was reviewed every 250 ms | Reviews took 3% of all CPU time | The end of the move schedules the review |

Two changes were dropped. Running placement reviews in the class of moves led to false failovers in the simulator's `downloads` load, for a
reason that was not found. Pacing the skipping of abandoned connections showed no gain in six runs.

The final build ran twice on each of three hosts, whose load without the storm was 1.9 to 2.2 cores:

| measure | result |
|---|---|
| Slowest recovery | 6.7, 7.7, 7.9, 8.3, 12.0 and 12.4 s |
| Documents that missed P5, of 7,661 | 0 in four runs, and 45 and 47 in the others |
| False failovers | 3 in one run, and 0 in five |
| Edits waiting 12 s after the heal | 14,000 to 39,000. All were acknowledged in the end |

So the fabric no longer collapses, but it meets P5 at this load with no margin. The backlog probably belongs to clients that are still
waiting to be accepted. The largest costs that could still wait are the scans of recovery and repair after the heal (4%) and hints (2%). Each
read also asks both followers for its confirmation, where the nearer one would do.

## The storm on a later build

At 26f7313, the longest recoveries of six runs were 6.7, 7.7, 7.9, 8.3, 12.0 and 12.4 s, and at most 47 documents missed P5. At fab43f6, those of four runs
were 7.2, 11.9, 13.5 and 19.4 s, and up to 2,915 documents missed it. Each run had its own machine. The builds were not alternated, and the commits
between them have not been bisected.
