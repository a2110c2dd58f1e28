# `safe-to-stop` counted on a full disk

## Who found it

An independent test.

## How it showed

With one of three disks at its reserve, the command approved the stop of another node. No document took an edit until that returned.

## Cause

The census asked only whether a voter answers. An owner also requires a quorum whose disk pressure allows the write.

## Fix

For each limit of the pressure, the census compares the quorum with and without its node. A stop is safe only if it refuses no write that is admitted now. A SIGTERM waits by the same count.

Using each document's size was rejected: a closed replica would have to be loaded, and a paste has a lower limit than its document.
The cost is that a node whose disk refuses only large documents blocks the stops of its co-voters, until it has space. The refusal names it.

## Test

`TestNodeIsSafeToStopOnlyIfTheOthersHaveTheSpaceForEveryWrite`.
