# A flush that would have freed space waited for space, and blocked every erasure

Found by a model acting as an independent tester. The fix for a [full disk](full-disk-stays-full.md) caused it.
It is fixed for every flush that fits. **Erasures still wait behind a flush that does not.**

## Symptom

A node had 50 MiB free. A document got 25 MB of edits and was deleted, as was one of 1 KB. After 100 s the log still had both, and the node
had logged nothing. It then did not restart, because only 25 MiB were free.

## Cause

A flush required as much free space as its memtable takes in memory. That includes deleted and overwritten values, and ignores compression,
so it required 29 MiB for a table of a few KB. Erasures do not start while a flush is pending.

## Fix

If the memtable's size does not fit, the flusher encodes the table into a writer that only counts bytes, and requires that size plus
the same 4 MiB as before. The flush uses the same encoder, so the size is exact. A flush that waits logs a warning.

Subtracting the deleted values would have left compressible edits waiting. Writing the table until the disk is nearly full would take space from the log at each retry.

## Cost

On a nearly full disk, a memtable is encoded twice: in the background, or during a start.

## Still open

If the compressed live data of a memtable does not fit, all erasures wait until it does. That takes less than about 36 MiB free with the default `cache_mb`.

No fix was built. The segment is the node's only copy of its live writes. Both ways of removing a value from it, a flush and a rewrite, need
a second copy of them, which is what does not fit. Overwriting frames in place could tear acknowledged edits, unless the log gets a patch file of its own.

A node that stops in the seconds before such a flush, with less than 32 MiB free, needs that much to start, as every node does.

## Tests

In `internal/storage/low_space_erasure_test.go`: `TestFlushNeedsOnlyTheSpaceOfItsTable`. `TestErasureEndsBehindAFlushThatDoesNotFit` is expected to fail.

## Outcome

The [reserve](../decisions/disk-reserve.md) holds the space of that flush, and the test passes.
