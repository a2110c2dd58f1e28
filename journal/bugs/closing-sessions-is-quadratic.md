# The departure of a crowd blocked the event loop

## Who found it

An independent test.

## How it showed

Closing 180,000 sessions of one document delayed the appends of another tenant by 2 s.

## Cause

Each close searched and compacted the list of the document's sessions.

## Fix

A session knows its index, and the last one takes its position.

## Cost

Sessions no longer receive a delivery in the order in which they opened.

## Test

`TestRemovalOfASessionMovesAtMostOneOther` and `BenchmarkScalingOfDepartures` in `internal/serving/session`.
