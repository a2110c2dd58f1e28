# A retried snapshot lost its content, and reading it ended the nodes

## Who found it

A model acting as an independent tester, on real processes with links of 8 Mbit/s.

## How it showed

A snapshot of 10 MiB was repeated for a minute, and then acknowledged. The next read ended two replicas with "the part at log index 168 is missing". No release has the bug.

## Cause

Requests with equal data that are staged together share their parts, and each gets its own command. The discarding of [replaced snapshots](replaced-snapshots-stay-in-log.md)
freed the parts of the first of three such commands, which the third still listed. A large Yjs edit with the data of a snapshot could lose its parts in the same way.

## Fix

Parts stay while the next snapshot or a large edit lists them.

## Test

`TestReplacedSnapshotKeepsThePartsThatItsRetriesShare` and `TestReplacedSnapshotKeepsThePartsThatAnEqualEditShares` in `internal/node/fabric`.
