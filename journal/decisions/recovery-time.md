# The time that a recovery takes

## Problem

The rules of [old-disks.md](old-disks.md) made two fault scenarios miss P5, and doubled the recovery from three crashes and one wipe on six
distant sites. No change below alters a rule. Times are the longest recovery of a run, in seconds. The development machine was shared,
with a load average of 25 to 140 on 32 cores, so its times are noisy.

## Serial round trips

A simulator trace of the six sites showed that the voters of a document recovered one after the other. The second began its survey at the
first one's vote request, then counted its vote in that term as spent, and so caused a timeout and another election.

| each row adds one change | 8 seeds | real nodes, three runs |
|---|---|---|
| Before | 6.0 to 6.7 | 6.7, 7.2, 6.2 |
| An urgent query starts the receiver's survey. A member's return or removal restarts the surveys of shards and loaded replicas | 5.3 to 5.8 | |
| It restarts every urgent survey, loaded or not | 4.3 to 5.0 | 5.3, 5.3, 4.8 |
| A recovered replica does not check a leader that answered "lost" | 4.0 to 4.7 | |
| A node without a record redirects to the next voter | 3.9 to 4.7 | |
| First release | | 3.4, 3.4, 3.6 |

The test of this takes 4.16 s. It takes 5.40 without the receiver's survey, 5.69 without the restart, and 4.23 and 4.26 without either of the last two changes.
The floor is about 4.1 s: 2.05 until the wiped node has found its cluster and booted again, five round trips of 0.3 for the shard (two rounds,
pre-vote, vote, first commit), and the document's own election and edit.

## A removal after a restart

In `destroy-and-restart` the removal comes 7 s after the heal. The changes above gained nothing there: the simulator needs 1.5 to 2.1 s after
the removal with or without them. This is the timeline on real nodes, from the start of the command:

| step | ends at |
|---|---|
| The command crawls the ring, to verify that no node of the site answers | 0.33 |
| Every node knows of the removal | 0.5 |
| The shards' two rounds | 1.1 |
| Their pre-vote, vote and first commit, which also confirms the waiting reads | 1.7 |
| The last replica of a document has its read | 2.9 |
| The last edit is acknowledged | 3.1 |

Only the fifth step had much slack, so the floor of the scenario is about 9.5 s. A node that answers thousands of reads at once looks overdue, so routers
abandoned their reads for another voter, and abandoned them again when the first response named the owner. Those reads now stay in
flight. In one further trace, which also delayed repairs, that step ended at 2.4 s, in shards whose owner was the lost node. Whole runs showed no gain
beyond the noise: 9.8 and 12.1 with the change, and 9.6 and 11.8 without, at load averages of about 40 and 110.

- Delaying repairs by 2.5 s after a removal gave 9.7, 13.3 and 9.6, and was not adopted.
- Without the crawl, the command could take a site with a new, running node for lost. This was not built.
- Without the pre-vote, a voter that ends its survey later finds its vote spent. This was not built.
- Counting a round from before the removal as the first would save one round trip, but changes rule 9.

## CPU time after a power cycle

In `power-loss-stored` the event loops of the central nodes are saturated, and reads of the store take about 45% of their time. These are CPU
seconds of the three busiest nodes in the first 14 s, from one profile each. The later build opens more documents in that time.

| change | before | after |
|---|---|---|
| The boot scan keeps up to 65,536 replicas' metadata for 10 s: reads of metadata | 3.1 | 2.1 |
| A load takes the tail that the recovery has read: reads of tails | 5.5 | 4.3 |
| Sweeps do not decode metadata that is in memory, and the repair sweeps wait at a boot: sweeps | 3.8 | 2.7 |

| | first release | before | after |
|---|---|---|---|
| Development machine, alternating | 13.9, 12.5 | 16.6, 15.2 | 14.8, 12.1 |
| Two sets of six idle hosts | 9.9, 11.9 | | 9.6, 13.2 |

The rest of the profile is flat. Its largest items are the first read of each tail and of each document's state, which any cold open needs.
The memory of the two caches was not measured; by estimate it stays below 80 MB of live objects, for 10 s.

One wrong lead: sweeps seemed to take 14% of the event loop, but part of that was the census that the measurement's own requests for `/metrics` started.
