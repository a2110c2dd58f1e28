# A short read waited for the transfers of other readers

## Who found it

A model acting as an independent tester.

## How it showed

Four clients read an 80 MB document at different positions over 50 Mbit/s. A fifth read its last 20 KB, and waited 7.9 s.

## Cause

With four transfers of a document running, `findTransfer` made every further reader wait for the first, which reads 16 MiB ahead.

## Fix

A reader that lacks at most 512 edits gets its own transfer, up to 16 in all. The same read takes 1.0 s. Beyond that limit a reader still waits,
but gets a refusal at its deadline.

## Cost

Up to 16 more concurrent transfers.

## Test

`TestShortReadDoesNotWaitForTheTransfersOfOtherPositions` in `internal/harness/simulation`.
