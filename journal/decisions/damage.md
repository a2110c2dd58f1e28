# Damage in a node's store

## Problem

The first release stopped a node at its first failed checksum, and told the operator to empty the data directory. It checked
a block only when something read it. In a cluster of eight sites, two flipped bits in different documents on different
nodes made 59 of 60 documents unavailable: the repair of the first node read every replica of the second, which stopped too.
With three bits, following the printed remedy emptied every copy. One flipped bit in the MANIFEST made a start delete 9 of 9
intact tables, because Pebble takes a damaged record for the end of that file.

## What a failed read does

About 30 places read the store, many inside callbacks that have already changed other state.

1. **Return an error from every read.** Each caller would need a path that undoes half an operation, and one forgotten check
   reads as "absent". For a client window that applies an edit twice, and for a home shard it denies a document. Not built.
2. **Return "absent" and mark the replica.** The code after the read then runs on nonsense. `readPage` would loop forever on a
   missing entry. Not built.
3. **End the boot at every damaged read.** This is safe by construction, but all of the node's replicas must then recover, and
   those with a voter that is down wait for it. One block would again take healthy documents with it.
4. **Panic, and catch the panic close to the read.** `Replica.TryRead` wraps the dozen places where a replica's data is used. It
   only sets a flag, and the replica is removed at the top of the same turn, so no caller loses it midway. A panic that nothing
   catches ends the boot as in option 3, so a forgotten guard costs a restart and never an answer. Chosen.

Damage in the catalog always takes the second path. The node then does not know which replicas it had, and a delayed transfer
could create one again in the same boot, without its votes. A list of the keys reserved since the damage does not close that
hole, because the reservation can be delayed too. A new boot closes it (I7), and makes the loss a wipe of some groups.

| table | what a lost key must not cause | why it does not |
|---|---|---|
| Node metadata, quarantined states | A node with another identity, forgotten fences or unprotected data | The node stays down |
| Replica state, dormant record | A second life of one replica ID | The new boot answers "lost" and cannot create it |
| Forwarding pointer | A removed replica or a deleted document that returns | The same, and only the home shard decides that a name is free |
| Unfinished transfer | Data that is never deleted | Data without a catalog entry is erased after the repair |
| Released storage | Nothing: it only speeds up an erasure | Ordinary compactions drop those bytes |
| Log and values | A gap that reads as a shorter document | The read panics until every replica in the range is quarantined |

## What the model found

`model/recovery` gained a step in which a running node loses a replica. Four clauses were expected to matter, and leaving each
out gives a violation in 2 to 8 steps. A fifth was not expected. A survey compares the boots of its two rounds to notice a member
that has forgotten something in between, and a quarantine forgets without a new boot. With three old disks in turn, that elected
an obsolete owner in 24 steps. A report therefore says whether the replica is quarantined, and that counts as a change of boot.
The complete rules hold in seven exhaustive scopes of up to 1.3 million states, and in 200,000 random walks.

## How the block leaves Pebble

1. **A range deletion.** It hides the keys, but the compaction that applies it reads the block and fails. Not built.
2. **`Excise` alone.** Its bounds must be Bloom filter prefixes, here whole logs, and it reads the keys next to them. It would drop intact
   neighbours, and it cannot record the loss atomically. Not built.
3. **Patch the block or rewrite the table under its old number.** Either depends on Pebble's internals and its caches. Not built.
4. **Copy the readable keys of a wider span, and call `IngestAndExcise`.** Chosen. The lost range is what the copy could not
   read, so a transient error or a block that is still cached loses nothing. Hard links keep the old tables until the repair.

The lost range starts after the last readable key and not at the index's separator, because an iterator loads the next block
before it sees its upper bound. So the replica just before a block can be quarantined although it is intact.

The store verifies checksums below Pebble. Pebble's error names no block in a usable form, and before it reports a mismatch
it tries up to 327,680 single-bit corrections, each with a checksum of the whole block.

A table whose index or footer is damaged loses its whole range. A flushed table spans the node's metadata, so such a node stays down
unless the table was still open. The test that flips bits in three small tables, mostly in their last 2 KB, got 58 refusals and 68
confined losses. Rebuilding an index from the data blocks would avoid those refusals, and is not built.

## Status

The first version reported no unavailable document while two or three of its replicas were quarantined. Health had relied on a new boot to
suspect a replica. A quarantined replica now tells its group's members every few seconds, and the audit of the home shards gets a bounded
list of such replicas.

## Forgotten replicas

A log does not name its group, so after damage in the catalog the first version kept such data for a week and then erased it. The independent check
noted that this could erase the last copy of an edit. The node now lists the damaged range of keys at every home shard, and quarantines each
registered member of its own that it lacks. It erases nothing until all shards have answered and all those replicas are replaced.

A block of the catalog holds about 30 replicas, in the same order on every node. One flipped bit in such a block on each of two nodes left 28 of 108
documents without a quorum until a revival, although their logs were intact. A second copy of each state beside its log would avoid that, at the cost of
a second write for every vote and checkpoint. It is not built.

## The manifest

The first idea was to parse the MANIFEST and look for a valid record after an invalid one. That misses damage in the last record, a
truncation and a lost marker file. Every flushed table holds the number of its log segment, so the start now opens Pebble read-only and
looks for an unlisted table with a number that neither the listed tables nor the log reach.

## The scrub

A pass goes from the newest table to the oldest, so that new tables cannot keep it from ending, and its position is one number in a file. It
drops each table from the page cache first. Otherwise a store that fits in memory would never be read from its disk.

## Logging and system calls

Go ends a process that writes to a closed standard error, and a full pipe blocked the event loop. Lines now wait in a queue of 1 MiB.

No test had noticed a sync that was never submitted, because the crash tests use a file system in memory. Two tests now ask the kernel: one makes
it refuse the sync with a seccomp filter, and one counts the log's dirty pages with `cachestat`. Both catch that bug. Only the second catches a sync
that is submitted but not awaited, or one with the wrong opcode.

## An excision beside a second damaged block

A rare failure of the damage contract was a race in the test, but repeating it under load once returned an older value. To cut a table, Pebble 2.1.7 seeks to
the keys on both sides of the span, and takes a read error there for the end of the table. A second damaged block at an edge therefore dropped the rest of its
table without any report. We had assumed that the excision would fail instead.

The store now does the same seeks first, and extends the span after an error. It keeps the blocks that it read in memory until the excision has ended,
so a transient error cannot hit Pebble's read. A seeded test with eight damaged blocks fails without the check.

Reading that code also showed that an excision takes effect a moment before the copy that replaces the span becomes visible. Readers now wait for both. No test has hit that moment.
