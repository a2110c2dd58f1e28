# Lazy or periodic upkeep

## Problem

Messages that no request caused may be 5% of inter-site bytes: 1,750 bytes/s on a node that sends 35 KB/s. Yet
thousands of nodes that start together must know their ring neighbours and nearest sites within seconds, and route
caches keep almost all traffic off the overlay.

## Options

Both options piggyback on frames, keep ring neighbours alive, and search actively at a join. They differ afterwards:
lazy rounds back off to one a minute, and periodic ones (`Config.UpkeepPeriod`) continue every 5 s. The figures are
`BenchmarkLookups` on 303 sites with the site cache on, for three seeds, keepalives included.

| | lazy | every 5 s |
|---|---|---|
| idle bytes/s for each node, in the second minute | 448 to 466 | 2,358 to 2,427 |
| median lookup over the direct RTT, with churn | 1.10 | 1.09 to 1.10 |
| failed lookups | 0 | 0 |
| median coordinate error | 2.5 to 4.3% | 2.4 to 3.6% |

Periodic upkeep costs five times as much, exceeds the budget, and gains almost nothing, because keepalives and use find
failures in both. Lazy is the default. Upkeep with no rounds at all was not built: the first version had smaller rounds
than today's, and already left sites with replicas 90 ms too far away ([coordinates.md](coordinates.md)).

## What each later change gained

| change | measured on | before | after |
|---|---|---|---|
| Compress a site's node list with Snappy | first piggyback to a peer, 8 nodes | 614 B | 249 B |
| Probe nothing until the own range is known | connections after 80 sites of 8 start together | 99 | 95 |
| The same | 40 sites of 8 that start over 12 s | 124 | 121 |
| Then reuse any open link to a site for upkeep | started together | 95 | 94 |
| The same | started over 12 s | 121 | 93 |

Each node that starts shifts its site's ranges, and with them every other site's counterpart. That is why reuse matters
only in a staggered start.

## What did not work

Slower rounds during a join, 1 s instead of 250 ms, saved at most 23% of the CPU of a start. But the median coordinate
error at the moment of joining rose from 3% to between 6 and 12%, when the first replicas are placed. They were not kept.

## Idle traffic that grew with the number of sites

With the cache off, a node sent 3,324 bytes/s at 3,000 sites. The guess was a shortlist that keeps changing and restarts
the backoff. It was wrong: a trace at 700 sites showed no restart. Counting messages by kind showed four reconciliations a second for
each node, without end. An announcement from an evicted site registered it with an incomplete node list, and the reconciliation's own
announcement did the same at the peer. Now such a site is reconciled only if it is still known a second later.

| idle bytes/s for each node, one run each | 1,000 sites | 3,000 |
|---|---|---|
| before | 1,201 | 3,324 |
| restart the backoff only when the nearest sites' RTT changes (commit 3807ecb) | 1,441 | |
| **reconcile later** | 381 | 423 |
| both | 381 | 420 |

The same loop made the simulations slow, because each registration rebuilt the routing table at once. A site outside the table now waits
500 ms for that, and the benchmark has a fixed number of lookups. What remains is flat: rebuilds are 20% of it, and the start is a quarter.
