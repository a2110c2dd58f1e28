# Status omitted a document whose replicas had all vanished in rollbacks

## Who found it

A model acting as an independent tester.

## How it showed

Three nodes restarted on copies of their disks from before ten documents were created. Nobody could read those documents, and
status listed none of them.

## Cause

The audit knew a replica to be gone only if its node held no replica from the same boot. A copy that was made during that boot has
some.

## Fix

A member records the time of its allocation, and a node reports for each boot the latest such time among its replicas. A
registered member with a later time is not in that store. This holds whatever the clocks, because a replica that the store has
counts toward the time. A wrong clock can only hide a loss. The cost is 7 bytes for each member of a record.

Comparing counts for each home shard was rejected: moves and creations between the census and the audit look like losses, and a
count names no document. Two limits remain. Members from before disk format 4 have no time. An audit carries at most 256 boots,
those of the emptiest and most recently started stores first. `bivane revive` asks every replica, and has neither limit.

## Test

`TestDocumentThatRollbacksHaveErasedIsListed` in `internal/node/fabric`.
`TestErasedDocumentThatASlowClockCreatedIsListed` shows the remaining limit of a wrong clock, and is expected to fail.
