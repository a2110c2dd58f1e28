# A Yjs snapshot with every update was refused

A model acting as an independent tester found this regression of [the erasure of losing map values](deleted-yjs-text-stays-readable.md).

## How it showed

Two users set one map key concurrently and left, so the node compacted the document. A job then wrote `Y.mergeUpdates` of both edits
as a snapshot, and got 409 `snapshot_incomplete`.

## Cause

The node's snapshot has the deletion of the losing value, which no update has. The check looked for that deletion in the job's snapshot.
An insertion into a concurrently deleted type had the same effect.

## Fix

If a snapshot lacks only deletions, the node compacts it, which derives the same deletions, and compares again.
A snapshot that lacks any other deletion is still refused.

## Cost

At most one more compaction for such a snapshot.

## Test

`TestSnapshotNeedsNoDeletionThatYjsDerives`.
