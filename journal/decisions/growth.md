# What grew with age, and the speed of a mass repair

## The log

The log is also the document's storage, so only a snapshot truncated it. A move added four configurations and an election, and a document of 5 bytes
transferred 2 MB at its 1,000th move.

| option | outcome |
|---|---|
| Omit the old entries only from transfers | Not built. A replica that stays would still grow. |
| Replace them with empty entries | Not built. That still takes 100 KB after 1,000 moves. |
| Move Raft's start past them, delete them, and keep the commands | Chosen. To Raft it is an ordinary truncation, so no rule changed. |

Three attempts failed first.

- Keeping the last five such entries transferred up to 11 KB. That figure was doubled by a second fault: the relay of a move did not pass on where the holes were,
  so each first transfer was refused, and a move took 375 ms instead of 17.
- With two entries, the state still grew by 17 bytes for each move. We suspected the entries that a leader keeps for a slow member, but they were fences,
  which an operator's move writes. The document now declares those droppable too.
- An import that was reset for another history kept the list of entries to delete, and deleted edits with those indexes. The independent check found it.

Every 50th of 1,000 moves now transfers 1.9 to 6.3 KB. The cost is that an import can no longer notice a command that its sender lacks among the holes.
The list of former holders still grows with the number of different nodes, so in a large cluster it can exceed 8 KB.

We also dropped all but 16 of the epochs before a snapshot, and reverted that. A retry that was still in its client's window then got epoch 0 instead of
its original ack, which the independent check found. An epoch may go only when no window has an edit in it.

## Disk space

Pebble compacts only under the pressure of writes, so a quiet node kept 302 MB of replaced edits for ever. Its estimate of garbage omits level 0, where all of
that was. Compacting whenever the upper levels are large would also rewrite a store that only grows. The store therefore measures what each flushed range
deletion covers, less the block at its edge, which would otherwise count 8 KB of each table for every small range. 301 MB became 1 MB after 66 s.
A restart forgets the count for level 0.

## Mass repair

Each row is one run of `destroy-stored --disk emulated` with about 31,000 lost replicas, on a busy machine.

| change | processors of a node | repair, s |
|---|---|---|
| None | 1 | 83 |
| Batches of 16 at half the cost, more slots, and reviews in slices (not measured apart) | 1 | 66 |
| The same | 2 | 59 |
| And a receiver passes 20 ms of admissions to the controller at a time | 1 | 50 |

The last was the real fault. Deferred steps of one class run in order, and the receiver queued only one, so each admission waited behind all the steps that started more repairs.

With 320,000 documents on six nodes, the recovery sweep woke every group of a removed node, and each waited for its repair in memory. 134,000 of them filled one node's budget,
and it refused reads. That sweep now leaves removed nodes to the repairer, and at most 8,192 closed groups wait.

With 200,000 documents, the five remaining nodes then repaired about 950 replicas a second, on one processor each and in under 100 MB. The goal needs 3,300. An earlier profile
had a third of the time in point reads, most of them of home shard records. The Bloom filters index only a replica's prefix, so we suspect that such a read opens a block of every table in level 0. That is untested.
