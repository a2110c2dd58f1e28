# The cluster state, and fences on every link

## Problem

A hypervisor started a copy of a paused node. Its peers refused the original only from memory, so after one of them restarted,
20 of 20 documents acknowledged two edits at one seq. Rules 8 and 9 of `model/recovery` fix that: every node stores the newest boot of
every other, and sends all that it knows before any later message.

The rules do not say how. With 2,400 nodes the boots are about 100 KB, and about 1,000 of them change each hour. A dial is on the path of
cold opens and failovers, and its first frame already carries messages, before the dialler knows anything about its peer.

## Options for a dial

1. **Send everything.** That is 100 KB each way, and several round trips of slow start. Not built.
2. **Compare one digest, and fetch on a mismatch.** A change takes about a second to spread, and one happens every 3.6 s, so many dials
   would wait another round trip. Not built.
3. **A version vector.** It has one element for each node, so it is as large as the state. Not built.
4. **The digest and the last 2 s of changes.** The receiver must then prove that it lacks nothing, although it may have changes that the
   sender lacks. The digest is an exclusive or, so in that case the difference is the sum of a subset of the receiver's own last changes.
   Gaussian elimination over 64 changes decides that, and leaves 64 of the digest's 128 bits. A receiver that fails sends one digest for each eight
   entries, and gets the buckets that differ. Chosen.

A receiver that cannot verify an update merges none of it. Otherwise a new node could see its cluster's proposal without the older
entry of its site's failure domain, and register another one.

## When a fence is synced

The first form of rule 9 had the receiver sync a fence before it handled the next message. A node with a stalled disk would then
stop handling all messages at the next restart anywhere in the cluster, while it still acknowledged frames. It could neither route nor hand over.

The model now has fences that take effect at once and that a crash can lose. The first guess was that a sync before each recovery answer
suffices. The model refuted it in 17 steps: a node with an empty disk learns a boot from an answer, recovers, counts as repaired, and forgets the boot in a crash.
So the asker also syncs before it uses an answer. With both syncs, ten exhaustive searches of up to 23 million states and 400,000 random walks
find no violation, and leaving out either sync finds one.

## Bursts

These are the bytes of cluster state that a node sends when all 320 simulated nodes of 40 sites lose power and start again. The boots themselves are 11 KB. Each row is one run,
and adds one change to the row above.

| design | mean node | a seed | all joined after |
|---|---|---|---|
| Every hello and every message carries the changes | 478 KB | 2,663 KB | 1.9 s |
| Hellos and the overlay's own messages carry none | 355 KB | 362 KB | 1.9 s |
| A burst is flooded to 4 peers instead of about 23 | 196 KB | 180 KB | 2.1 s |

The second row has a consequence. A node whose stored addresses are all stale no longer gets the new ones from its seed's hello, so the
overlay's descriptors also supply an alternate address.

## Shard indexes

At first every entry preceded every message, which made rule 5 hold without any code. That was a wrong guess about cost. One failed
site of 24 makes many home shards move, and each new index crossed every link and caused a sync on every node. Maintenance rose from 2.2%
to 16% of the bytes between sites in `scenarios/faults/partial-partition.toml`.

The indexes are now a second table that no message waits for. A node passes its changes to two peers once a second, and compares digests with one
more every 5 s. Answers carry their shard's index, and a removal carries the whole table. The same scenario then had 4.1%, in one run on a busy machine
with an emulated disk.

## At 2,400 nodes

This is one run of 300 sites with 8 nodes, in simulated time, at `a3ae4da`. It took 27 minutes and 18 GB. The simulated network has no limit on
bandwidth and no slow start, so the times leave out the transfer of these bytes.

```sh
go test ./internal/network/membership -run '^$' -bench ClusterState -benchtime 1x -timeout 0
```

| | time | cluster state sent |
|---|---|---|
| Up to 2,000 dials between strangers, each with one call, while a node restarts every 3.6 s | 3.06 RTTs at the median and 3.10 at most, so none needed another round trip | 66 bytes at the median and 97 at most, both ways together |
| First start, until every node has joined | 5.6 s, against 5.1 s for `BenchmarkConvergence` at 4039bb0 | 692 KB for each node, of 959 KB in all |
| Power cycle of every node | 2.0 s | 1,212 KB for each node, of 1,352 KB in all |

A power cycle still sends each boot about ten times to each node. A set reconciliation whose cost follows the difference, such as an invertible
Bloom filter, would lower that, because buckets of eight nearly all differ once a quarter of the entries do.
