# A test of queued updates raced with the detection of its partition

## Who found it

A full test run.

## How it showed

`TestUpdateOfAClientThatHasLeftSurvivesAPowerLoss` failed once on a loaded machine, because its handshake got 503.

## Cause

The set-up isolates a node and then connects. The node's log shows that it had noticed the partition, after which it refuses handshakes, as documented.

## Fix

The set-up heals the node and starts again after that refusal, at most five times. The scenario and its assertions are unchanged, which an independent review confirmed.

## Test

The tests that use `dialIsolatedNode`.
