# No open finishes on very slow uplinks (open)

This bug is open.

## Who found it

The benchmark in [request-path.md](../decisions/request-path.md). A model acting as an independent tester listed it, with two observations of [workday.md](../decisions/workday.md).

## How it shows

At 50 packets a second for each of 80 nodes, 560 concurrent opens saturate the uplinks. None finishes in 20 s, and 6 in a minute. At 100 packets, 130 finish each second.

## Cause

An open needs about 55 frames, so 560 of them need 8 s of the uplinks, which exceeds a request's deadline. The retries keep the queues full.
From 10 s on, Raft sends over 2,000 messages a second, and about half of them are pre-votes and their answers.

## Attempt

Raising `timeouts.MaxElection` from 4 to 30 s cut the pre-votes from 8,200 to 1,100 in the third 10 s. Other messages took their share: 6 opens finished in 32 s
instead of 1, with 17 false failovers. It would also break P5, so it was not kept. A fix probably has to admit opens by the network's delay, as nodes do by that of their CPU.

A second attempt admitted one cold route at a time while the link delay exceeded 500 ms, and refused the others with a retry hint. At 70 packets a second it finished 0.95 to 9.2 opens
a second in four seeds, against 1.85 to 11.65 without it, and none at 50. It was not kept. The first 2 s already send 27,000 frames, which take 7 s, and cause 1,280 of the 1,650 suspicions. No late
answer has arrived by then, so no node can tell the congestion from an isolation. The elections that follow fill the uplinks without any request. A fix probably has to hold frames
back while all of a node's peers are overdue, and start a peer's timeout only when its probe has left.

## The two observations

- `bivane status` may stall edits for seconds. With 30,000 documents on three nodes and `status` in a loop, the slowest edit of 5 s took 56 and 104 ms, against 24 and 81 ms without it.
  The stall did not appear. It was recorded with 20 million documents. The census and the shard audit run in slices of 64 records, between requests.
  In `fabric.TestStatusOfManyDocumentsDoesNotStallEdits`, the slowest edit takes 21 ms during a status of 0.7 s, and 79 ms if the census is one slice.
- One node stayed overloaded while `bad-day` was loaded. Loading those 30,000 documents with 100 clients left edits at 12 ms after 45 s, and after each simulated overload the backlog drains.

Neither could be reproduced on one machine. `TestEachLoadSlowsASiteWithoutACollapse` checks the return to normal after an overload.

## Test

`fabric.TestColdOpensFinishOnVerySlowUplinks` is expected to fail.
