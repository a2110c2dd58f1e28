# Slow downloads make a node refuse another large document

## Who found it

A model acting as an independent tester.

## How it showed

While two clients downloaded a snapshot of 120 MiB each at 256 KiB/s, a node with default settings refused a third with 429 for as long as they lasted.

## Cause

A download holds its whole page, and must leave 128 MiB free. The new page counted twice, in the cache and as output, although both are one buffer.

## Fix

`HoldCachedBuffers` lets the cache's share count toward the headroom. The third download now succeeds.

Another tester, also a model, found that the node then refused a document of 8 MiB, which needed the same 128 MiB free. A download now
leaves 64 MiB and half of its size, so three of 120 MiB leave room for one of 30 MiB.

Each download still holds its page, so a fourth of 120 MiB is refused, and further smaller ones use up the rest.

## An attempt that was dropped

A model built a temporary file for HTTP downloads, in about 200 lines:

- Once a download has lasted 1 s and reads have less than 256 MiB of memory free, a goroutine copies its snapshot to a file in `data_dir`. The
  download then continues from the file and releases the memory. Readers of one buffer share one file.
- The file never has a name (`O_TMPFILE`, on Linux only), so a crash leaves nothing. Each block of 96 KiB is encrypted with AES-GCM under a key
  that exists only in memory, so a deletion has no readable bytes to erase, and damage is detected.
- One file is written at a time, and only if 2 GiB stay free. Until it is complete, and after a failed write, the download uses memory.

Each row is one run on three processes of `bivane dev` with default settings, on six AMD EPYC cores and ext4. Some runs overlapped. Each slow
client reads another snapshot of 120 MiB at 256 KiB/s, and one more client then reads a further one.

| build | slow downloads | further read over HTTP | files | peak RSS | p99 of small appends |
|---|---|---|---|---|---|
| Without files | 3 over HTTP | 429 for all 25 s | | 996 MiB | 32 ms |
| With files | 3 over HTTP | 200 in 0.8 s | 240 MiB | 926 MiB | 26 ms |
| With files | 10 over HTTP | 200 in 1.0 s | 1,080 MiB | 1,001 MiB | 31 ms |
| With files | 3 over `/v1/ws` | 429 for all 25 s | none | 1,006 MiB | 29 ms |

Every slow HTTP download had the right SHA-256, and no file outlived the downloads. In a unit test, a low disk left the snapshot in memory, and a
damaged block ended the output before any wrong byte. A disk that hangs or fills was not tested.

So it works for HTTP. It was dropped for these reasons:

| problem | detail |
|---|---|
| The bug stays for the client libraries | They read over `/v1/ws`, whose queue holds byte slices. Segments from a file would add disk reads and their failures to the writer that also sends every ack. |
| Slow readers take the store's disk space | The files are bounded only by the 2 GiB that stay free. They cannot be freed when the store needs the space, except by ending their downloads, because they no longer fit in memory. A retryable 429 could so become a node that takes no replicas, or a full disk. `du` does not show the files. |
| Downloads depend on the disk | A damaged block ends a download that would have finished, and a hung read would block it. |
| Files outlive a deletion | Both files of the second row were still open 75 s after their documents were deleted. They are encrypted, but the docs promise that the cache is never written to disk. |

`TestStalledDownloadsDoNotExcludeAnother` still got 429 with that build: it reads once, before the first file is written.

## Options that were not built

| option | why not |
|---|---|
| Read the snapshot again by range | The cache allocates and evicts a snapshot as a whole, and a newer one may replace it during the download |
| Map the file into memory, so that a WebSocket's queue needs no change | The file would be plaintext, and a page fault on a hung disk blocks a thread that the garbage collector must stop |
| End the slowest download | It breaks a download that would have finished, and several slow clients could end each other's for ever |

## Test

`TestCachedSnapshotCountsOnceTowardTheMemoryOfItsDownload` and `TestStalledDownloadsDoNotExcludeASmallerDocument` in `internal/gateway`.

## Outcome

Reading by range was built after all, because neither objection has to apply to every download. A download holds its snapshot, as before, if that leaves the memory to load any other.
Otherwise it drops its reference and reads ranges of 256 KiB, four at a time, from the node's cache, its replica or the owner (`gateway/download`). A range never enters a cache, so
such a download holds 1.25 MiB, over HTTP and over `/v1/ws`. The cache keeps a snapshot that is being downloaded until it needs the memory, also after its replacement.

A wrong guess: the first version always let a node's only download hold its snapshot. With `memory_mb = 512` that one download excluded every other of 120 MiB.

Four real nodes with `memory_mb = 512` on four shared cores, and eight snapshots of 120 MiB. Every download had the right SHA-256. One run:

| step | at the owner | at a node without a replica |
|---|---|---|
| Seven downloads at 256 KiB/s start | All 200 | All 200 |
| An eighth, fast one | 200, complete in 1.1 s | 200, complete in 1.4 s |
| Eight fast ones at once | 5 refusals with 429, all complete in 4.8 s | 12 refusals, all complete in 11.8 s |
| Peak RSS of any node | 465 MiB | 474 MiB |

**What remains.** A download in ranges fails if its snapshot is replaced and evicted, where it used to be refused. The cache still loads a snapshot whole before the first range, so simultaneous
cold reads take turns. A merged Yjs document, a version from the archive and an edit above 4 MiB are held whole, because they have no stored snapshot to read again.

`TestStalledDownloadsDoNotExcludeAnother`, `TestOnlyADownloadThatHoldsItsSnapshotOutlastsAReplacement` and `TestRangesOfASnapshotAreReadFromTheCacheOrAnyReplica` cover it.
