# An eleventh of the workday

`workday --scale 0.091 --edge-sites 27` ran once at 3ce8265 on 8 hosts. The four placements at 1% of the peak ran at the same commit.
[Performance](../../docs/performance.md#workday) has the figures. Loading took 6 minutes and verifying 5.5, so a full-size run needs about
200 core-hours. An edit took 1,647 µs of node CPU, and no node used more than 394 MB.

## Leads for the full size

| observation | evidence | next step |
|---|---|---|
| One node stayed overloaded, which ended the loading of `bad-day` | `amsterdam-1` refused reads for 30 s, and its own delay was near 2 s for over a minute more. No other node of its host logged a delay of 1 s. The same loading had passed for `workday` | Repeat the loading, and profile any node that stays busy |
| Ack p99 rises to 1.6 to 2.4 s, 11 to 14 s after every heal | The bench runs `bivane status` at 10 s. With an eighth of the documents, sweeps and audits then took 13 to 25% of the nodes' CPU for a second, without such a rise. That points to the unpaced census, but does not prove it | Pace the census and the shard audit |
| The hosts are short of CPU, and the nodes are not | Median excess was 66 ms on the host with 45% steal, and 5 to 29 ms on the others. Six hosts peaked near 90% CPU. The busiest node averaged 37% of a core during the crash | Use about twice the hosts, and replace those with high steal before loading |
| Failover from the busiest site takes up to 6 s | A thirtieth of the sites failed, and most of its documents went to one neighbour. In the 12 busiest nodes, TLS writes took 14% of the CPU, storage scans 11%, TLS handshakes 6% and move chunks 5% | Trace where those edits wait |
| Even a host with 1% steal has a median excess of 9 ms | It ran 44 nodes at 64% CPU | The excess goals of 10 and 20 ms cannot be tested at this density |
| First visits exceed the goal for opens by themselves | They are about 6% of the opens, with a median of 922 ms, because their seed is a random core site | Give the scenario a nearby seed, or bound that group separately |
| A user in Paris was still connected to Cape Town after 70 s | One sample, not traced. Its search ran while 68,000 connections were opening | Count seed clients that are away from their nearest site |

Since that run, a first visitor no longer pulls its document to a distant seed. In one pair of local runs, 113 first visits caused 28 moves instead of 66.

## The bad day

After that failed loading, the eleventh ran with a tenth of its stored documents and seed 1, on hosts with 2 to 49% steal. Its random continent
was a single site, so it tested little of a continent's return. The longest recovery took 5.7 s. Ack p99 also rose to 5 s twice with no fault in force,
which is not explained. One sync took 20 s.

## The bad day at a small scale

Eleven seeds ran with 15 to 27 sites and up to 450 edits/s. None had a violation or an unacknowledged edit, and the longest recovery took 2.6 s.
Unaffected documents had an ack p99 of 144 to 290 ms, except in two runs with over 30% steal, where it was 922 and 4,336 ms.
