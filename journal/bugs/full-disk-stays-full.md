# A node with a full disk stayed down after space was freed

Found by a model acting as an independent tester.

## Symptom

A node on a 1,400 MiB file system filled it. After 64 MiB were freed it started, filled the disk again within 30 ms, and stayed down.

## Causes

1. A compaction needs a second copy of its input. It wrote until the disk was full, and every failed write stops the store.
2. Its output stayed on disk, as did that of a failed flush. The start counted those files as used space, and refused before the step that deletes them.
3. A start flushed the whole log, which can need 64 MiB and more, although it required only 32 MiB.

## Fix

- A compaction is aborted before it takes the last 32 MiB. That error does not stop the store, and Pebble deletes the output.
- Flushes no longer wait for level 0 to shrink while compactions are being aborted, or the node would have hung with free space.
- A start deletes its leftovers first. It syncs the manifest before that, because the record that makes a table obsolete may be only in the page cache.
- A flush waits until [its table fits](flush-space-check-blocks-erasures.md). At a start, a segment that does not fit is sealed on disk and served from memory.

A reserve file for the flush was not built: it would cost every busy node 64 MiB, and cannot be taken when the disk is already full.

Two drafts failed. One left the retries to Pebble's own 30 s pause, which does not cover level 0 and starts no timer. The other looked for
leftovers after the replay of the log, so the node reported its full disk 300 ms after the failure instead of 150 ms.

## Cost and limits

One `statfs` for each flush and for each MiB of a compaction. On a nearly full disk, level 0 grows and [deleted ranges keep their space](deletion-on-low-disk.md). A node still fills the
disk again if the edits that it has missed exceed the freed space, as they did in some runs of the tester's script. With more than 256 MiB of unflushed log, it needs the space of one memtable to start, and logs that figure.

## Tests

`internal/storage/free_space_test.go` has one test for each cause, on a file system with a quota.
