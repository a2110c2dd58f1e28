# One disk reserve, and a pressure that limits documents by their size

## Problem

Replicas receive the same bytes, so their disks fill together. With eight sites of 1 GiB each, 16 growing documents of one tenant stopped three nodes while five had room.
Half of the unrelated documents lost their quorum, and a deletion got 503. A node that had stopped resumed with 32 MiB free, filled the disk again as it caught up, and stayed down.

Each user of the disk had its own threshold: 32 MiB for a start and a compaction, 4 MiB for a flush and a reclaiming compaction, 4 MiB for queued y-websocket updates, a file of 1 MiB
for their last save, and 5% for new replicas. None limited the edits of existing documents, and none kept the space that a deletion needs.

## Decision

- **The store holds a reserve as preallocated files.** A write that gets `ENOSPC` releases one and is repeated. A number alone would not survive another process that fills the disk.
  The reserve grows with the stored data, so an empty node holds 9 MiB.
- **Compactions are sized to fit it.** Memtables, tables and the first level scale with a small disk.
- **A node reports one pressure on its links,** and the owner decides for the group. Each step quarters the size of the documents that stay, and two steps later of those that may grow.
- **Only documents that are being written move.** They are what fills the disk, and the owner already knows their size. No sweep is needed.
- **One full disk stops no edit.** The owner holds that follower's appends back, or hands over if its own disk is the full one.

## Options

| option | result |
|---|---|
| One threshold at which every document is refused | Not built. The growth, at 26 MiB/s, is faster than `transfer_mbit`, so every tenant on three nodes would be refused until the moves end. |
| A follower refuses the append | Not built. The entry is then in the owner's log, a deletion waits behind it, and each newly opened document leaks one append. |
| Level 0 is the largest compaction, so only memtables need to scale | Wrong. On a disk of 160 MiB, level 0 had 8 MiB, but one table of level 5 and its overlap in level 6 had 34 MiB, and that compaction was aborted. Tables now have half a unit at most. |
| Split flushes, so that a compaction of level 0 is small | Not built. Pebble extends a requested compaction over all overlapping tables of level 0, so one wide table joins them again. |
| A new error code between nodes | Not needed. `OVERLOADED` with a flag has the right retry behaviour at 0.3.0 too, so nothing waits for the cluster version. |

## Results

One run each, on tmpfs:

| case | before | after |
|---|---|---|
| Three of eight disks fill together | The nodes stop, and half of 80 small documents are unwritable | All 1,859 MiB are acknowledged, no node stops, and all 80 are writable |
| One of three disks fills, and then 64 MiB are freed | The node stays down | It never stops |

The 16 documents, of 52 MiB each, were refused for 85 s while they moved. They share `transfer_mbit`, which alone allows no less than 52 s.

## Costs

A node with much data keeps 520 MiB of its disk. Tables have at most 16 MiB instead of 128, so a store of 500 GB has 31,000 files.
A document whose follower is held has two current copies, and is unavailable if one of those fails while the third disk is still critically full.
