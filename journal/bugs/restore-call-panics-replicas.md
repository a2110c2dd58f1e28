# A restore call with wrong numbers stopped owners

## Who found it

An independent test.

## How it showed

A restore with `expired_seq` 65,536 for a document of one edit was stored, and the next append made two owners panic.

## Cause

The rebuild of expired windows read edits that did not exist. A seeded generator of restore calls then found two more: a snapshot seq that overflowed, and a window that
contradicted the log, after which the assertion of I4 failed on a committed entry at each start.

## Fix

- A watermark beyond the last seq, and a snapshot seq above 2^53 - 1, are refused. The rebuild lowers a watermark that is stored already.
- A committed edit that does not continue its client's window starts a new window, and the node logs an error. The simulator's checker finds a duplicate by itself.

## Cost

None.

## Still open

The assertion of I3 still stops a node whose committed entry does not follow its last seq. No input is known to cause that. Applying such an entry would serve edits under wrong seqs.
Treating it as damage would have all replicas quarantine the document at once, which was not tried.

## Test

`TestNoRestoreCallMakesAReplicaPanic`, which also passed 300,000 seeds once, `TestRestoreWithAWatermarkBeyondItsLastSeqIsRefused` and
`TestDocumentThatWasStoredWithAWatermarkBeyondItsLastSeqIsWritable` in `internal/document`. `TestCommittedEntryThatSkipsASeqDoesNotStopItsNode` is expected to fail.
