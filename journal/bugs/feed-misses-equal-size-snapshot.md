# The change feed missed a snapshot of the same seq and size

## Who found it

An independent test.

## How it showed

A snapshot that replaced one with other bytes of the same length never appeared in the feed.

## Cause

A home shard dropped each summary whose seq and size it already had, to ignore elections and moves.

## Fix

A summary has the log index of the document's last change, and the shard accepts it if its own summary is older. Only the shard's owner reads that field, so it needs no cluster version.

## Test

`TestSnapshotOfTheSameSeqAndSizeIsAChange`.
