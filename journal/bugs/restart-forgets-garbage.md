# A restarted idle node kept the space of deleted ranges

Found by a model acting as an independent tester.

## Symptom

Snapshots replaced 160 MiB of edits. A node that restarted just after it had flushed the deletions kept all 160 MiB. The others kept none.

## Cause

The store's count of garbage was only in memory, and Pebble's estimate omits what a deletion covers in level 0.

## Fix

After a start, the reclaimer reads the range deletions of the tables in level 0, and counts what they cover. It stores nothing.
In the tester's script, the space returned 23 s after the restart.

## Cost

A start reads the indexes of those tables in the background. Keys that were written into a range after its deletion count as garbage, which can
cause one early compaction.

## Test

`TestRestartedStoreFreesTheSpaceOfEarlierDeletions` in `internal/storage`.
