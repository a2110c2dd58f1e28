# The memory of loaded replicas

## Problem

A node stores up to a million replicas, and has the memory to load about 60,000. A fault concerns all of them at once, and [five kinds of waiting work](../bugs/repair-holds-its-memory.md)
each kept one replica loaded without a bound. The budget saw that only after a collection, and answered by refusing the work that would have ended the waits.

## Rules

1. Work that waits holds a key. All of that work can be derived from stored state, so a job whose replica has closed is dropped, and a sweep or a comparison finds it again.
2. Each load enters the budget at once. A request, a vote or an append is never refused its load, and idle replicas close sooner instead.
3. All sweeps share a fixed number of loads, which they keep on a full node.
4. Transfers and registrations have a minimum on a full node.

## Options

| option | outcome |
|---|---|
| Apply the queue's limit to edited documents too | Not built. It ends one of the five causes |
| Reload the replica when its job starts | Not built. Only a leader that has sent a message knows of a lost member, so the job would have to queue again behind all others |
| Drop a wake that finds the share used up | In the simulator, with a share of 32, a pass caught up about 32 of 1,000 documents, and passes back off to 30 s. A node's own sweep now waits for the share, unless it has a replica to recover. Only a peer's signal is dropped |
| Let a woken owner close after 3 s, as any other | Its repair may wait for longer, and the load is then wasted. It stays for the 10 s of its share |
| Give the whole class of repairs a minimum on a full node | Listings of home shards are in that class too, and free nothing. Only the steps of a move have it |
| Unpin the queue, and nothing else | On real processes the owner had 4,800 loaded replicas and 570 of 614 MiB live. The archive's queue referred to about 70,000 unloaded ones. No count of loaded replicas shows that, so one test uses a weak pointer |
| Close any replica 250 ms after its last request on a full node | A large write, a stream or a deletion works for longer, and would start again without end. Each step on the state machine, and each wait for a duty, now keeps the replica |

A share is held until the replica's move starts or it is idle, and for at most 10 s. A replica that stays longer is open, or waits for an upload or its home shard, and those have their own bounds. Without that limit, a few unreachable home shards would stop all repairs.

## What remains

- An owner of a deleted document stays loaded until its home shard has the deletion, and a leader with uncommitted entries until it commits or loses its quorum.
- While a follower's disk is full, each pass of the comparison surveys every document that it lacks entries of.
- The replicas of an emptied disk are repaired one by one, because a batch takes only the members that are down.

## Measurements

One run each of `bivane dev`, whose archive is on, with all nodes on four cores of a shared machine. Each document has 40 bytes, and gets one edit after the fault. Every edit was acknowledged, and every final read was served.

| case | result | highest RSS, MiB |
|---|---|---|
| 150,000 documents, a follower crashes | Repaired 226 s after the last edit | 953, sampled every 12 s |
| 150,000 documents, one of three nodes is down | No repair is possible | 907 |
| 100,000 documents, `memory_mb = 256`, an empty disk, no edits | Repaired | 294, and 233 with one `malloc` arena |
| 400,000 documents, an empty disk, beside a test suite on the same cores | 250 to 300 repairs a second, at a loop delay of 5 ms. The run ended unfinished | 928 |

The pace of repairs follows the node's delay, and not its memory. With cgo, glibc kept about 90 MiB in an arena for each thread, for a block cache of 16. Releases are built without cgo.
