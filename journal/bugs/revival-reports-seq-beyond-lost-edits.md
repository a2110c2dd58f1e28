# `revive` printed a seq above the edits that it had lost

## Who found it

An independent test.

## How it showed

A cut-off owner logged 8 edits that never committed, while the other voters acknowledged seqs 2 to 4 and were then lost. The command said that only edits after seq 9 might be missing.

## Cause

It printed the seq after the survivor's whole log had been applied.

## Fix

It also prints the seq that the survivor had applied before, which is committed, and `--json` has it as `committed_seq`.
Printing only that seq was tried. A survivor that has crashed often knows of no commit at all, so the operator would not have learned what was kept.

## Test

`TestRevivalReportsTheSeqThatItsSurvivorKnewToBeCommitted`.
