# What the code assumes about Raft and Pebble

## Problem

The replication engine copies the rules of `go.etcd.io/raft/v3` and uses its flow control. The store drives Pebble through
ingestion alone. Only tests had checked either, and a test checks what its author thought of. So each assumption was
compared with the source of raft v3.7.0 and Pebble v2.1.7.

## Raft

| assumption | source | result |
|---|---|---|
| `Inflights.Add` panics only when full, and `SentEntries` only in the snapshot state | `tracker/inflights.go:65`, `tracker/progress.go:165` | Holds. `sendAppend` checks `Full` and `IsPaused` first |
| Small appends may raise `Next` without a slot in `Inflights` | `tracker/inflights.go:98` | Holds. `FreeLE` compares indexes and counts no messages |
| The transitions of `Progress` on an ack, a rejection, a heartbeat's answer, a suspicion and the end of a transfer | `raft.go:1384-1633` | The same |
| `Match` never falls within a term | `tracker/progress.go:205,226` | Holds, which is why a rolled-back follower needs a new term (I8) |
| A new member is probed from the last index, and is `RecentActive` | `confchange/confchange.go:263,269` | The first is the same. An owner starts a transfer to its new members at once, which replaces the second |
| Voters change only through a joint configuration, one change at a time, after the term's first commit | `raft.go:958,1326`, `confchange/confchange.go:140` | Stricter: the library also allows a direct change of one voter |
| A joint quorum is a majority of each half, and only an entry of the leader's term commits by count | `quorum/joint.go:49,61`, `log.go:455` | The same |
| A configuration takes effect when applied, and nobody campaigns before applying a committed one | `raft.go:983,1979` | The same |
| A candidate counts its own vote after its sync | `raft.go:1059` | The same |
| One vote in a term, for a log that is not behind; a granted pre-vote changes no term | `raft.go:1115-1117,1214`, `log.go:442` | The same, except that the library also refuses once it knows the term's leader. That leader has a majority already |
| A follower's checks, conflict hint and commit index | `raft.go:1791`, `log.go:109,182` | The same |
| A heartbeat's commit index is trusted | `raft.go:1836` | Not copied, because a disk may be old. Ours needs a last entry of the leader's term |
| Transferred state is ignored if the log holds its position | `raft.go:1861,1912` | The same |
| A heartbeat's answer confirms every read up to its number | `read_only.go:65,79` | The same |
| **An ack is never beyond the leader's log** | `raft.go:1796,1527` | **Did not hold for us**; see below |

### A commit index without its term

A follower answers an append from before its commit index with that index, and the leader takes it as `Match` unchecked.
That is right in the library, where a commit index arrives only with its leader's term. Our election messages also carry one, so
that the end of a joint configuration cannot be missed, and a pre-vote or an offer of ownership does not raise the term. So a replica in
term 3 can know of a commit of term 4, and acknowledge it to the leader of term 3, whose log is shorter. That leader's next probe read past
its log and ended the process. Sweeps of 100,000 seeds had not reached this; a script of five replicas did
(`TestLeaderStepsDownWhenFollowerHasCommittedBeyondItsLog`).

Such an ack cannot commit a wrong entry. Any quorum of the old leader has a voter of the later one. That voter's ack preceded
its vote, and so the later commit. The ack was therefore true, and the later leader has those entries.

| option | cost |
|---|---|
| The leader steps down on an ack beyond its log (chosen) | One comparison. The ack proves that it is deposed |
| The commit index carries its term, and raises the recipient's | A pre-vote could end a term, which pre-votes exist to avoid. Not built |

## Pebble

| assumption | source | result |
|---|---|---|
| `Ingest` returns when the table, its directory entry and the manifest are synced | `objstorageprovider/vfs_writable.go:54`, `ingest.go:1490,1690`, `version_set.go:649` | Holds |
| That needs no Pebble log | `ingest.go:1594-1641`, `version_set.go:503` | Holds with `DisableIngestAsFlushable`. The manifest has the sequence number |
| Without that log only `NoSync` writes are allowed | `db.go:852` | Holds. A lost deletion of an erasure's record repeats the erasure |
| A table's range deletions hide none of its own keys | `ingest.go:1669`, `keyspan/span.go:377` | Holds: one sequence number, and a strict comparison |
| After a crash `new.sst` may be a link to a live table | `ingest.go:665,1715` | Holds, so recovery removes the name before it creates it |
| The marker of a new manifest is created before the directory is synced | `version_set.go:649-654`, `atomicfs/marker.go:196,227` | Holds; `failStopFS` syncs in between |
| `Compact` covers every level that overlaps the range, and repeats a cancelled compaction | `db.go:1840,1898` | Holds |
| No blob file or split table keeps erased bytes | `options.go:1408`, `ingest.go:1947` | Holds: both are off by default |
| An ingestion does not wait for level 0 | `db.go:2651,2691` | Holds unless it must flush Pebble's memtable. Then only the flusher waits |
| A value is valid until its closer or the next step, and bounds are copied | `db.go:542,1127`, `iterator.go:2277,2489,2884` | Holds. `Get` copies before it closes |
| A clone reads its parent's state | `iterator.go:2845,2882` | Holds |
| A seek clears the iterator's error, and `SeekPrefixGE` fails outside the bounds | `iterator.go:1435,1487` | Holds. A scan checks the error before it seeks again, and seeks only within its bounds |
| Deeper levels inherit the Bloom filter | `options.go:479` | Holds |
| A failed flush or compaction, on a full disk too, is reported and then retried without end | `compaction.go:1484,1494,2624` | Holds. The listener never returns, so the node stops |
| A failed sync of the manifest is fatal, and one of the marker's directory panics | `version_set.go:671`, `atomicfs/marker.go:231` | Holds; `failStopFS` reports both first |
| `sync_file_range` and hard links work | `vfs/default_linux.go:78,124`, `vfs/vfs.go:447` | Pebble probes for the first, and `DiskFS` does not. Pebble copies instead of linking, but not after `EPERM`. Both are now documented requirements |

A wrong guess: a process that dies between writing and syncing the manifest restarts on the page cache's copy, and deletes the log
segment that this copy calls flushed. A power loss would then lose both. The test written to show that passed, because
`pebble.Open` writes and syncs a new manifest before it returns. Nothing promises this, so the test stays
(`TestPowerLossAfterCrashBeforeManifestSyncKeepsEverySyncedCommit`).

Following the erasure's range back to its callers found a bug of our own. A deletion erased a node's current replica and those that
had moved away, but neither the copy that a state transfer had replaced nor the chunks of a discarded transfer. Every deleted
storage ID now goes through one function (`TestDeletionErasesEveryCopy`).
