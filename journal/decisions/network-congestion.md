# Backing off on a congested network

## Problem

On 64 hosts, the final verification of the peak (16,000 cold opens at a time) saturated the hosts' tunnels. One host verified
160 documents a second at first, and 3 a second after 80 s. Single nodes logged about 30 suspicions a second, and most ended
within a second. The earlier defences ([overload.md](overload.md)) followed late timers, which network queues do not cause.

## Reproduction

`go test ./internal/fabric -run '^$' -bench Congestion -benchtime 1x -packet-rate 100` gives 80 simulated sites shared uplinks
with a packet rate, and runs 560 cold opens at a time. It collapsed in the same way. In a version with 200 sites, a third of the
frames were probes, a quarter were lookups, and under 1% were requests.

## Steps

Each row includes those above it. Seed 1, 100 packets a second for each node, 20 simulated seconds.

| version | opens/s | frames for each open | suspicions |
|---|---|---|---|
| Timeouts of links, dials and lookups follow a queueing delay that four failure domains share. No repeated probes, witnesses or wide searches meanwhile | 14 | 567 | 2,952 |
| Cold lookups wait for a slot and skip the hint holders. No offers of ownership | 37 | 202 | 2,527 |
| One local stall does not count as congestion | 32 | 237 | 2,771 |
| Elections, retransmissions and running timeouts follow the delay. No surveys or moves above 500 ms | 100 | 64 | 1,105 |

Longer timeouts alone ended the flapping but not the queue: the freed capacity went to surveys, moves and Raft's retransmissions.

The delay must be shared, because the late answers of one site that resumes would otherwise slow every failover of its neighbours.
The slots exempt a document with a record and a client that has left a failed site, so a failover never waits for them.

## Result

Seeds 2, 3 and 4, alternately:

| packets/s for each node | opens/s before | after | suspicions before | after |
|---|---|---|---|---|
| 100 | 0, 0.05, 0 | 102, 126, 100 | 13,192, 12,963, 12,970 | 847, 549, 701 |
| 200 | 0.15, 0.3, 0.3 | 197, 200, 195 | 17,563, 17,633, 18,215 | 118, 67, 97 |

At 200 the opens use only 55% of the uplinks, probably because the estimate takes 10 s to decay. The remaining suspicions come in the first
second, before any late answer has arrived. The next peak verified in 22 s, but it had 128 hosts, so it is not a clean comparison.

The cost: a congested node takes up to 12 s longer to suspect a peer that has really failed.
