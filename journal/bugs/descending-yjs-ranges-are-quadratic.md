# Yjs updates with descending clocks took quadratic time

## Who found it

An independent test.

## How it showed

Two `PATCH` requests of 3 MB, each with 400,000 concatenated deletions in descending order, held both slots for large inputs for 30 s, and so blocked the pastes of other tenants.

## Cause

`Document.Apply` moved all later ID ranges for each new one. The same happened when a document loaded such edits from its log: 94 µs for each of 200,000.
`Outline.Apply` sorted and copied all pending blocks of a client for each update.

## Fix

Concatenated updates merge in a tree (`updateMerger`). A document collects additions in the middle of a long set, and merges 1,024 at a time (`rangeBuffer`). An outline trims its blocks when its memory has doubled.

## Cost

An outline holds up to twice its former memory. `BenchmarkScalingOf...`, one run on a loaded machine, in µs for each descending deletion at 20,000 and 200,000: a sequence 0.6 and 0.7, a document 1.0 and 0.8 (before: 3.6 and 94), an outline 0.8 and 0.8.

## Test

The benchmarks `BenchmarkScalingOfSequence`, `...Document` and `...Outline` in `internal/format/yjs` show the time for eight shapes. `TestLongSequenceKeepsEveryIDAndTheFirstContent` checks the result.
