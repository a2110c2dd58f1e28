# Resumed terms

## Problem

The commonest open is that of a closed document at its own site. It took 3.3 round trips to the nearest replica: an election, the term's
first commit, and the edit. Each such open also added an entry to the log for ever.

## Options

1. **Keep owners in memory.** A node stores 50 closed documents for each open one, at 12 KB each. Not built.
2. **Put the first edit in the term's first entry.** That leaves two round trips. Not built.
3. **Continue the term (chosen).** The closed replica's metadata names the boot and the term. A table in memory would cost about 30 MB for a million
   replicas, and the metadata is written at the close anyway.

## What a resumed owner must not remember or forget

- It counts no earlier acknowledgement, because a follower may have returned with an old disk while no leader was there to start a new term.
- Its read batches continue from the highest count of the node. From 0, a late answer to an old heartbeat would confirm a new read.
- It keeps the sites of its last commit, which the ack of a retry names.
- Its followers start as probed. If they started as pipelined, one rejection would send the whole log, because their match index is 0.

The first design also forbade a resumption after any recovery query. Every site restarts about once a day and then queries all its replicas, so that would have
lost most of the gain. With the acknowledgements forgotten, `model/recovery` finds no violation without that ban: 14.7 million states with a move, two terms
and a rollback, and 30,000 random walks. A resumption in a later boot gives an obsolete owner in 10 steps.

The first runs of the model held trivially, because the new step was never enabled. The ablation showed that by holding too.

The close still sends [a signal](cheap-opens.md). Without it, followers stay in memory for 5 minutes and are stored with an uncommitted tail.

## Results

In the simulator, the open and first edit of a closed document now take less than 1.1 times as long as those of an open one.

CPU time fell far less than the round trips. `tools/jetstream-bench --cold-opens --documents 60000` gives the time of all three nodes for one open and edit. These are single runs on a busy machine.

| build | µs |
|---|---|
| 4039bb0 | 333 |
| With resumed terms, and with the site cache and admission that were added meanwhile | 336 |
| No append for the answer to a read's heartbeat, and members shared between replicas | 296 |

The profile is flat. Point reads and scans of the store are 37%, of which the three replicas' metadata are half, and allocation is 14%.
Sharing the members also cut the memory of three nodes with 100,000 open documents from 4,369 to 3,855 MB, at an unchanged 36,000 edits/s.
