# A compaction that did not fit blocked every erasure

Found by a model acting as an independent tester. A compaction no longer blocks erasures. **The return of the space is open.**
A [waiting flush](flush-space-check-blocks-erasures.md) and a [block that could not be patched](unpatchable-block.md) were two further causes of the symptom.

## Symptom

A node had 210 MiB of tables and 80 MiB free. Ten documents of 11 MB were deleted, and then one of 1 KB. After 120 s its files still
had all of them, and it had logged nothing.

## Cause

The eraser repeated an aborted compaction without limit, and runs one batch at a time. Flushed tables overlap each other, so the compaction
of any range needs a copy of all live data in level 0. Pebble also repeats an aborted compaction of its own before it starts a requested one.

## Fix

- The eraser stops waiting at the first abort of any compaction. It overwrites the large ranges in place, as it does small ones, and
  gives each a purge record that is due at once. The reclaimer compacts them when they fit, also after a restart.
- A range that may have been written again is still never patched. It only gets the purge record.
- A patch file holds about 1 MiB instead of 8, because a compaction or a flush may leave only 4 MiB free.
- The reclaimer ends a step at an abort, and waits up to a minute. Aborts log a warning, once a minute.

In the tester's script, the content of all eleven documents was gone at the first check, after 20 s.

## Cost

Up to eight times as many syncs when a pass patches more than 1 MiB of one table, and one more flush for a deferred batch.

## Still open

Deleted ranges keep their space while the live data of level 0 exceeds the free space. An erasure that a restart has interrupted keeps its
content for as long. Pebble still repeats a compaction of its own every 5 s, which wrote about 15 MB/s in the script.

An attempt punched holes into the zeros of each patched block. In the script, on tmpfs, the compaction then fitted and the tables shrank to 105 MiB.
It was not kept. It frees nothing after snapshots and moves, which patch no blocks. It also changes the extents of tables that hold
acknowledged edits, and the file system of the power-loss tests cannot model that.

## Tests

In `internal/storage/low_space_erasure_test.go`: `TestLargeRangeIsErasedWithoutSpaceForItsCompaction` and
`TestErasureThatNeedsSpaceKeepsNewValuesAndBlocksNoOther`. `TestSpaceReturnsWhenLevel0HasMoreLiveDataThanTheFreeSpace` is expected to fail.

## Outcome

The [reserve](../decisions/disk-reserve.md) holds the space of that compaction, and the test passes.
