# A tenant's writes rank above repairs and moves

## Problem

After a heal, [one tenant's writes waited for their share](../bugs/writes-wait-for-their-share-after-a-heal.md). A trace of Mexico City's limiter in `paused-follower`, on a machine that was 92% busy, showed 25 s in which about 1 s of cost waited.
Mostly there was no limit, and the tenant still started only 0.01 to 0.3 cores. We had expected the limit's floor to be the main cause. In that run it was the 4 ms of each turn.

## The rules

| Rule | Measure, on virtual time | Before | After |
|---|---|---|---|
| On a saturated node, the heavy tenants keep 0.35 cores together, and lasting lateness of their timer earns credit | Cores of a tenant beside repairs whose steps take 10 and 30 ms | 0.16, 0.12 | Above 0.33 |
| Light tenants do not count toward that load | The same beside 200 typists | 0.20 | Above 0.33 |
| A timer starts one core's worth of the time since it was set, and only charged cost counts | Cores without a limit, with timers 40 ms late | 0.07 | 1 |
| An open costs 100 µs, and the router charges a creation | Editors' opens in 4 ms of cost | 14 | 40 |
| Up to 10 ms of a share's wait is the delay of repairs and moves | Cores of repairs during a flood | 0.14 | 0.05 |
| A sender's window starts at a quarter of what its peer has served | 12,000 requests through six sites to an owner with a delay of 40 ms | 9.8 s | 2.4 s |
| A window doubles after 1 s without a mark | The same through one distant site that has an earlier window | 7.7 s | 4.8 s |

We have no real run of one rule alone. The windows were a surprise: they show as `routing` in a slow request, and with the other rules in place they still cost up to four times the share's own time.

The wait first counted for background work too, which [made the feed late](../bugs/feed-lags-behind-a-flood.md). The real runs below had that rule.

The counted wait is bounded so that a lasting flood cannot stop repairs. So a tenant can still be limited while repairs run, at their reduced pace. A node also cannot slow the repairs that other nodes send it.
And a tenant can be limited while the loop has idle time, because [a node that is always busy is not prompt](tenant-shares.md#the-nodes-own-work).

## Options

The isolation column is what a flood adds to another tenant's p99 in the simulator, at an owner with a slowdown of 10, in 16 or 24 runs. In half of them a follower flaps. The bound is 20 ms.

| Option | Added p99, ms | Result |
|---|---|---|
| 64052eb2, before the change | 7.4 to 18.5 | |
| A recovery period: for 10 s after a peer fails or returns, a floor of 0.5 cores and credit for late timers. Also the cheaper open | 11.4 to 26.8, and above 20 in 10 of 24 | As fast, but a flapping peer ends the isolation. It does not help after other causes of a backlog |
| A floor of 0.35 cores at any load instead of the base-load probe, in 8fd854ac | 11.5 to 19.5 | Deletes a state, but narrows the promise of half a node: a tenant whose costs are overestimated twofold got 0.19 cores of a node that was half idle |
| The same floor beside the probe | 13.8 to 19.5 | The floor clips the decreases that keep a slow node prompt |
| A floor of 0.3, with credit for every late timer in proportion | 13.8 to 24.2 | |
| The floor only from a utilization of 85%, where no probe runs, and credit only for lasting lateness, in 5268b782 | 9.5 to 16.0 | |
| Also, windows that start at half of the served requests | 9.8 to 20.0 | Drains in 2.2 s |
| **Also, windows that start at a quarter**, in 4056a1d9 | 10.7 to 19.0 | Drains in 2.4 s |

The recovery period is not in the history. It adds `StartRecoveryPeriod(timeouts.Recovery)` to `HandleHealthChange` whenever a peer's availability changes. Until that period ends, `minLimit` is 0.5, and a late timer may start up to 100 ms of cost.

## Real nodes

Longest recovery in s. Three scenarios ran side by side on separate CPU sets of an otherwise idle machine with 32 cores, and only the node's binary differed. The runs with * had a steal of 1.4%, and the others at most 0.1%.

| Build | `paused-follower`, 12 cores | `partition-heal`, 8 cores |
|---|---|---|
| 64052eb2 | 19.2*, 7.1, 7.2 | 5.7, 6.5, 6.4 |
| That and the recovery period | 3.5, 2.8, 3.0 | 5.9, 7.1, 7.3 |
| That and these rules alone | 5.2*, 3.4, 3.6 | 4.0, 4.9, 7.4 |
| 1a726a62, with other changes too | 4.0, 2.9, 3.5 | 12.2*, 7.3, 7.2 |
| The aim | 4 | 5 |

So the rules halve `paused-follower`, and the recovery period is about 0.4 s faster. Neither has a gain in `partition-heal` beyond the spread. Its run of 7.4 s had 10 false failovers, and that of 7.2 s at 1a726a62 had 2. The other ten had none.
On a shared machine that was over 90% busy, single runs of `paused-follower` took 33.4 s before, and 5.6 s with about the rules of 8fd854ac.

The tenant's writes now delay the others for the few seconds that they take. In the one run of `paused-follower` with steal, the ack p99 rose from 374 to 1,104 ms. In the others it was 237 and 269 ms before, and 281 and 310 ms after.

`bivane-bench overload creations --tenants --clients 300 --duration 5s --factor 2` ran twice for each build, with three nodes and the clients on four cores. The cells have the typist's p99 in ms.

| Build | Idle, then flooded | The same with a full store | Creations a second |
|---|---|---|---|
| 64052eb2 | 14, 34; 13, 23 | 18, 55; 22, 49 | 1,179 to 1,406 |
| These rules | 11, 24; 15, 27 | 22, 62; 20, 43 | 1,321 to 1,649 |

With a full store, both builds miss the bound of 20 ms there.

## What stands in the way

`partition-heal` is bound by its host's CPU. In a traced run on the shared machine, which took 14.5 s, nodes and generators used 7.9 of 8 cores before the heal. Moscow then got 0.25 to 0.65 cores, and refused nothing for a share.
At most 0.12 s of cost waited there. For the first 4 s its loop hardly ran while its input waited up to 3 s, and then `PaceStart` held 1,000 to 1,900 opens. We did not find out which goroutines had the CPU meanwhile.

The limit for `paused-follower` is the busiest node's writes at their estimated cost. Mexico City's two nodes have 12,000 writes of 143 µs, which is 0.9 s of one core each, and 2.5 s at 0.35 cores.

## A flood without a tenant

These rules do not end [that collapse](../bugs/home-shard-collapse.md). We tried the windows of home shards for every request without a tenant. In `TestOwnerKeepsItsGoodputUnderAFloodWithoutATenant`, the goodput then returns after 12 s,
which the owner needs to decode the first burst, because no window precedes a mark. That still fails the test. We did not keep it, because we had not measured what it costs a mass of writes on a cluster without tokens.
