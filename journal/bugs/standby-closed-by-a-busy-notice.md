# A busy node ended its standbys when they were needed

## How it showed

In a trace of a crowded site's crash, 1,386 clients closed their standbys during the failover, and then needed a handshake.

## Cause

A busy node answered any frame with a `Busy` notice, and a client takes that as the end of its standby. A node that takes over a crowd is always busy.

## Fix

A standby gets no notice until it has taken over, and a busy node accepts one. [Typists first](../decisions/typists-first.md) has the other changes and their cost.

## Test

`TestBusyNodeTakesAndKeepsAStandby`.
