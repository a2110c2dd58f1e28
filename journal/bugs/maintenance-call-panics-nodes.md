# An inspection, or a restore call with a bad ID, stopped nodes

## Who found it

An independent test.

## How it showed

One inspection whose record had no `group_id` stopped every node that the record named. A restore call with an ID of 70,000 bytes stopped its node, and one that was not UTF-8 created a document that no client could delete.

## Cause

`AnswerQuery` took the group ID 0 for a match with a missing record. Maintenance calls required only a non-empty ID, and the catalog stores the length of a key in 16 bits.

## Fix

A node without a record reports the replica as lost. A call that can create a document needs a valid ID. Other calls take any key that fits the catalog, so that an operator can still delete such a document.

## Cost

None.

## Test

`TestInspectionOfARecordWithoutAGroupIsAnswered` and `TestRestoreCallCannotCreateAnInvalidID` in `internal/node/fabric`. `TestNoMaintenanceCallMakesANodePanic` generates calls from the schema, and found both.
It then passed 16,000 calls once, and `TestNoNativeMessageMakesANodePanic` passed 6,000 connections to real nodes.
