# Status counted a busy node as unreachable, and its documents as unavailable

## Who found it

The bench, in a run of the busiest region on 14 hosts, once it saved the status that it had counted.

## How it showed

A status that started 10 s after Mexico City's return listed that site's four nodes as unreachable, although they were serving, and 462,187 splits as unavailable.
It took 45 s. Monterrey, which has the node that collected it and the second voter of those documents, was paused meanwhile.

## Cause

A node answered only after its census, which runs in the class of repairs and decoded each of its 280,000 replicas. It could fall back to its last census only if it had one, and was
overloaded. A node that has just restarted has none. After 30 s the asker took the silence for a failure, and the audit of the home shards then took the node's voters for lost.
The run's logs do not have the duration of each census, so this is the cause that fits them, and that the test reproduces.

The bench had a mistake of its own: it counted that status as a result of the first heal, although the second fault had started before the answer.

## Fix

A node answers after 25 s in any case, with its home shards and `census_late`. The status is then `partial` and names the node, no stop is safe, and `drain` and `remove` keep waiting.
A node does so only if the query says that its collector knows the field, because that of 0.4.0 would take the missing counts for zeros.

The bench lists each status in `faults.statuses`, and leaves an overlapped one out of `faults.unavailable_splits`.

## Cost

One timer for each status query.

## Test

`TestStatusTakesNoBusyNodeForUnreachable` in `internal/node/fabric` had 4 unreachable nodes and all 20 documents unavailable without the fix. `TestNoStopIsSafeWithALateCensus` is in `internal/operations`.
