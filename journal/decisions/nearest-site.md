# Finding the nearest site, and staying there

## Problem

The TypeScript library climbed from its seed through each site's 15 neighbours, and the Go library stayed at its seed. On 102
sites, 11 to 20 of 34 page loads ended at the best site, one of them after 18 connections, because the access RTT counted as
distance. A laptop that woke in New York stayed in Europe, where no neighbour was nearer. After a 60 s black hole, the first ack took 16 s.

The goal was 98% of page loads within 3 ms of the best of 303 sites, in 2 s and with at most 12 probes. A connection takes three round
trips, so a distant seed uses 1.2 s of that before the client knows anything.

## The rule

| Option | Result |
|---|---|
| Climb through neighbours | The old rule. Each step costs four round trips, and a continent is a local minimum |
| Fit a coordinate for the client | Not built. Five dimensions and a height need six measurements before the first useful probe |
| Let the nodes redirect the client | Not built. It is sequential, and a cross-origin redirect loses the origin |
| Treat each site as a hypothesis, and probe for the greatest expected gain | Chosen. Users are near sites, so two or three RTTs already exclude most of the map |

The figures below are percentages of 1,000 or 1,500 simulated searches, from a random seed, for a user within 50 km of a random site
with an access RTT of 5 to 80 ms. The coordinates are those of the real overlay after five simulated minutes. Each row of a group changes only what it names.

| Variant | Within 3 ms | Also in 2 s | Probes |
|---|---|---|---|
| First version: 4 probes, then 2 for each result; nodes know 164 to 303 sites | 93.9 | 88.2 | 10.5 |
| With 1 for each result | 98.9 | 80.2 | 9.5 |
| Second version: 4 at a time, complete maps, RTTs from handshakes, lower bounds from pending probes | 99.9 | 98.1 | 8.2 |
| Without RTTs from handshakes | 99.8 | 91.5 | 8.1 |
| Without lower bounds | 99.9 | 97.5 | 8.3 |
| 3 at a time | 100 | 96.2 | 7.3 |
| 5 at a time | 99.7 | 99.3 | 9.0 |
| 3 at a time, and 5 after a distant seed (chosen) | 99.7 | 99.3 | 8.0 |

I expected more parallel probes to help. They spend the budget before the results that would aim them arrive.

I also assumed that the site cache holds every site. The median node knew 168 of 303 after 20 s and 212 after five minutes. Queries
already list the digests of all known sites, so an answer now adds up to 32 missing ones. The median node then knows all after 20 s.
Its effect on searches was not measured alone. With eight URLs a site, the map is 18 KB in gzip, and with one it is 8 KB.

The rule is weaker where its model is. With up to 100 ms of noise in each handshake, as from slow DNS, 91% of searches end within 3 ms. On the
measured RTTs of 213 cities, 85% do, and no constant that I varied added more than four points. The rule mostly knows when it has failed, though.
A search that still expects a gain at its end is repeated after 4 to 30 s, which leaves 2.4% and 1.6% wrong without a repeat. How often
the repeat succeeds was not measured.

## Measuring in a browser

Three pings 10 ms apart were not enough. One stall delayed all three, and Frankfurt measured 34 ms where the truth was 21. In two runs
on a busy machine, at least 2 of 17 and 1 of 17 page loads ended more than 3 ms off. Pings now continue at doubling intervals, each new minimum
goes to the rule, and a search with time to spare samples for 150 ms more.

## Coming back from an outage

An attempt that began in a black hole may never finish, so the client's own site gets a fresh one two or three times a second. The first
site to answer after an outage is whichever was dialled next, so it is adopted only after the client's own has had an equal chance. That adds
50 ms to a failover from a silent site. The same rule keeps clients at a site whose load balancer has chosen a stopping node.

Frequent attempts once collapsed a cluster ([client-failover.md](client-failover.md)). These stop as soon as the site
refuses one or another site answers, and a process runs at most 64. A node that is only slow to accept, and is the client's only one, does get them.
In `faults/reconnect-storm` on four cores, with three seeds run alternately, the failover p99 was 489, 1,748 and 1,344 ms before, and 472, 1,312 and 1,152 ms after.

| Mistake | Effect | Fix |
|---|---|---|
| A fixed 50 ms of grace | With an 80 ms access RTT, a neighbour won against a later attempt at the own site | The wait counts from the start of that attempt |
| Any failed attempt ended the grace | One from the outage timed out at that moment | Only the latest attempt counts |
| A successful HTTP check cancelled every earlier WebSocket | The second check reused its connection, and overtook a healthy handshake. At 60 to 70 ms, Chromium was at another site after 10 of 14 outages | An attempt is safe for five times the duration of its own check |
| Any RTT within the distance between two sites looked like a failover | A user who had travelled toward the neighbour waited 4 to 30 s, and was then sent back before the search | An RTT that the triangle inequality rules out makes the client measure its own site. A site that has closed the connection gets 400 ms of grace. After a silent loss, a journey that mirrors the old position still waits |
| New attempts every 450 ms before the first connection | A distant seed got two useless connections, and a page load opened up to 14 | They start after 1.3 s, which a first visit now waits if a load balancer chooses a node that hangs |

Chromium allows one pending WebSocket for each address, and delays new ones by up to 5 s after many failures. That is why a browser
checks with HTTP first, at the price of three more round trips. I did not measure the variant without the check.
