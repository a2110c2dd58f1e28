# The import of a node's own snapshot discarded its versions

## Who found it

An independent test.

## How it showed

A `PATCH` without `gc` took the snapshot of a document that keeps deleted content, answered 200, and discarded that content.

## Cause

A struct that is deleted in part counted as proof of a merge of updates, which needed no `gc`. A node's compaction joins structs, and so produces the same bytes.

## Fix

Each single update with content that it deletes needs `gc` when it is imported into an empty document. Dividing the structs in new snapshots was the alternative, but stored snapshots and backups would have kept the bug.

## Cost

A program that imports the result of `Y.mergeUpdates` must add `gc=true`. Most such merges needed it already.

## Test

`TestImportsOfAnotherServersState` in `internal/gateway/endtoend`, which expected 200 for these bytes before.
