# Slow downloads make a node refuse another large document

This bug is only partly fixed.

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

Each download still holds its page, so a fourth of 120 MiB is refused, and further smaller ones use up the rest. These options for that were considered and not built:

| option | why not |
|---|---|
| Read the snapshot again by range | The cache allocates and evicts a snapshot as a whole, and a newer one may replace it during the download |
| Move the rest to a temporary file | The cache is never on disk, and the erasure of a deleted document would have to find the file |
| End the slowest download | It breaks a download that would have finished, and several slow clients could end each other's for ever |

## Test

`TestCachedSnapshotCountsOnceTowardTheMemoryOfItsDownload` and `TestStalledDownloadsDoNotExcludeASmallerDocument` in `internal/gateway`. `TestStalledDownloadsDoNotExcludeAnother` is expected to fail.
