# A report drew an infinite latency as 10 or 100 ms

## Who found it

A model acting as an independent tester.

## How it showed

In a run with edits that were never acknowledged, the latency line ended at the top tick of its axis.

## Cause

The axis covered only the finite values, and clamped the others to its end.

## Fix

An axis with an infinite value gets one more interval, whose tick is labelled "infinite".

## Cost

None is known. Nothing was measured.

## Test

`TestInfiniteLatencyIsDrawnAtATickOfItsOwn` in `internal/harness/bench/report`.
