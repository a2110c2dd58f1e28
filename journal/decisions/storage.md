# The store: a log and memtables in front of Pebble

## Problem

One event loop on one processor runs every split of a node, so a write must never make it wait. It still needs its own
writes back at once, atomic turns, cheap deletion of small ranges, real erasure, and little memory.

The roofline of a sync is one copy and three system calls: write, submit, collect. That of a key on a saturated node
is two sequential writes of its bytes, to the log and to a table.

"Quiet" figures are from virtual machines that ran nothing else, one value for each of three machines, which differ by
up to a half. "Busy" figures are from a 32-core machine at a load average of 40 to 190.

## The write path

| option | outcome |
|---|---|
| Pebble's `ApplyNoSyncWait` on the loop | Not built. In Pebble 2.1.7, a full memtable closes and syncs the log on the caller's goroutine, so a hung disk would freeze the loop. |
| A B-tree of unapplied writes, and a goroutine that commits groups to Pebble | Used until `2c6ed9d`. Each key is indexed twice, and 4 MiB memtables cause many compactions. On the emulated disk, each log write was an ordinary system call that woke `sysmon`. |
| Our own log and memtable; Pebble ingests sorted tables | Chosen (`a949019`). It was first rejected because Pebble's commit was only 8% of a profile. That ignored compactions, and the share grew as the rest got faster. |

The two commits, which differ in nothing else, ran alternately on quiet machines. CPU is µs for an edit over all nodes.

| load | Pebble's log | our log |
|---|---|---|
| 12 nodes at 62 edits/s each, emulated disk | 1045, 1373, 1737, 1640, 1504, 1548 | 1009, 1155, 1140, 1354, 1137, 1313 |
| The same, real syncs | 1047, 1154, 1633, 1497, 1309, 1256 | 876, 1044, 1532, 1340, 1219, 1182 |
| Saturated, 1,000 documents | 49.2, 51.6, 44.1 | 29.0, 29.3, 22.9 |
| Saturated, 100,000 documents | 135, 169, 150 | 82, 102, 115 |

A saturated node needs 45 MB more. The saturated runs last 15 s, which is about when level 0 first reaches the eight
tables that start a compaction, so a longer run pays more. One run of 120 s at `1c62750` held 72,400 edits/s at 35.9 µs (busy).

## The system calls of a sync

A C program wrote 200 bytes every 4 ms, 400 times, on the busy machine's ext4. Its sleep alone costs 40 µs.

| option | CPU, µs | median submission, µs |
|---|---|---|
| One AIO write with `O_DIRECT` and `O_DSYNC` | 169, 198, 191 | 85, 112, 117 |
| `pwrite` over padding, and an AIO sync | 106, 115, 83 | 58, 64, 41 |
| The same, with padding written page by page (chosen) | 102, 104, 80 | 49, 51, 36 |

The single call was expected to win. It runs the block layer on the caller's thread, where the others leave it to a
kernel worker, whose time these figures omit. `io_uring` was not tried: default container profiles refuse it.

The `pwrite` of up to 16 KiB is a raw call on the loop, made only after the previous sync has completed. A frozen file
system or a full journal can still block it, and the node then looks paused. That was already so with one processor.

## The memtable

It is an arena and a B-tree without pointers. Cache misses dominate both. Shares of a saturated node's profile, busy
machine, one run each:

| step | before | after |
|---|---|---|
| Sort up to 2,048 writes before inserting them | 10.9% | 6.4% |
| Touch a leaf's records before writing them to the table | 8.6% | 5.3% |

A hash table of per-replica runs would save most of the rest, but needs a second kind of snapshot and range deletion.
`MADV_COLLAPSE` on the Go heap gave 35.3 to 33.5 and 37.6 to 35.7 µs an edit, but calls took 10 and 40 ms, so it was dropped.

## Sharing one processor

`BenchmarkTurnDelay` writes 10 MB/s and measures how late the loop resumes. Quiet machines, ms:

| option | p99 | p99.9 | maximum |
|---|---|---|---|
| Pebble's log; table writers sleep after each millisecond | 9.3, 9.4, 8.2 | 22, 23, 20 | 30, 33, 31 |
| Our log | 1.3, 1.5, 1.4 | 10.2, 9.6, 10.0 | 23, 25, 22 |
| + syncs and deletions release the processor first; slices of 0.5 ms (chosen) | 1.4, 1.7, 1.3 | 3.1, 3.4, 2.7 | 9.8, 10.4, 8.0 |

A trace showed `unlink` and `fsync` holding the processor for 15 to 19 ms: in a busy process `sysmon` looks only every
10 ms. The fix links to `runtime.entersyscallblock`. Raising `GOMAXPROCS` during a flush was rejected, because that
call waits for a running collection. Table writes, `open` and `close` are still ordinary calls.

## Reads

`BenchmarkLoadReplica`, in µs: 33, 38 and 40 before, and 23, 30 and 30 now (quiet). Bloom filters cover a replica's
section, so scans use them, and a turn's scans share an iterator. These two were not measured apart. What remains
is cache misses, and none of these settings stood out from the noise (busy):

| blocks | µs |
|---|---|
| 8 KiB | 35, 45, 46 |
| 8 KiB, with 64 KiB index blocks (32 KiB chosen) | 33, 37, 46 |
| 4 KiB, with those | 33, 39, 43 |
| The same without compression; with MinLZ | 35, 37, 40; 39, 42, 53 |
| The same in row format; with compaction at 2 tables, not 8 | 38, 40, 75; 45, 54, 80 |

A start with a full segment took 660 to 790 ms while its flush paused for a loop that did not run yet, and takes 330 to
410 ms without pauses (busy).

## Range deletions

After a new range tombstone, Pebble's next read sorts all tombstones of its memtable again: 451 to 548 µs for a
deletion and a read, against 62 to 67 µs when the committer expanded small ranges into point deletions. The memtable
now keeps disjoint ranges in a tree, and Pebble sees them only in tables, so the expansion is gone.

## Erasure

A manual compaction is not enough. The bytes also stay in:

- the log. Pebble's recycled logs had to be tracked and emptied. Our segments are deleted, and an erasure ends the current one.
- tables that a `pebble.Snapshot` made a compaction keep. Snapshots are therefore iterators, which pin
  files but change no compaction.
- excised tables and blob files, so both features stay off.

A durable record for each erasure resumes it after a crash. Passes use at most a fifth of the time.

## Failures

The first version relied on `vfs.OnDiskFull` and on Pebble's fatal log. A test showed that ENOSPC from
`SyncData` bypassed the former and arrived as plain text, so the node would have exited for good.
A file wrapper now reports each failed write before
Pebble sees it. The failed call never returns, and the process replaces itself, which is simpler than
reopening a store under live state machines and gives the new boot ID that I7 needs.

A test cuts the power before every file operation, and again during recovery. It found that Pebble can make the marker
of a new manifest durable before the manifest's own directory entry, so the wrapper syncs the directory in between.

On three virtual machines, all nodes lost power together ten times, nine of them under edits of 20 bytes to 100 KB and
deletions. None of 320,321 acknowledged edits was lost or changed. A build without the sync lost 1,152 of 25,286 in one power loss.

## Idle memory

Three nodes on the emulated disk, 25,000 documents of 2 KB written and closed, RSS 60 to 80 s later, plain `go build`.
One run each on the busy machine. About 25 MB are pages of the executable.

| variant | RSS, MB |
|---|---|
| 32 MiB cache | 244 |
| + `debug.FreeOSMemory` when allocation has stopped | 126 |
| + 16 MiB cache | 108 |
| `a949019` | 126 to 140 |
| + routes and hints encoded in blocks, and an idle node empties its block cache and trims `malloc` | 55 to 57 |
| + `GOGC=200` (chosen) | 60 to 61 |

Of the large step, 50 MB came from the Go heap, where 16,384 decoded routes were scattered among a load's garbage and kept
their spans resident. About 27 MB came from `malloc`, which had an arena for each thread that had filled the cache.

`GOGC=200` against 100, saturated and quiet: with 50,000 documents 56.5, 59.8 and 66.4 against 59.7, 65.9 and 71.1 µs an edit,
for 43% more memory. With 1,000 documents, 18 runs each show no difference (24.9 to 41.8 against 24.8 to 43.1); three earlier
pairs in a fixed order had 200 slower by 8 to 36%.

## Idle CPU

The same nodes used 0.6 to 1.4% of a core. A trace showed two causes. The gateway polled for isolation four times a second;
without that, 51 to 58 context switches a second became 42 to 45. In some clusters, two nodes had dialled each other as seeds
with equal ranks, chose different connections, and probed each other three times a second for ever. With both fixed, nine
nodes use 0.39 to 0.47%.
