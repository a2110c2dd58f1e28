# A snapshot replaced the content of a Yjs document under the same IDs

## Who found it

An independent test.

## How it showed

A token with only `snapshot` wrote the result of `Y.obfuscateUpdate`. New readers got its text, and connected editors kept theirs.

## Cause

The check compared IDs only. By reading, a tombstone that no delete set lists also erased live content, and one deleted value exempted the other values of its struct from the comparison of contents.

## Fix

A snapshot with other content under a stored ID, or with such a tombstone, gets `snapshot_incomplete`. That holds with `write` too, because no edit can carry such a change to subscribers.

## Cost

One comparison with the document for each application's snapshot.

## Test

`TestSnapshotCannotChangeTheContentOfAnID` in `internal/gateway`.
