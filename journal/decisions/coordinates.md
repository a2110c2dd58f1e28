# Coordinates that converge in seconds

## Problem

Placement compares remote sites by their coordinates, and the search for replica sites starts from them. A
cluster takes load seconds after all of its nodes have started at the origin, while their CPUs are busy with
handshakes.

## One step for each sample, or all springs together

Classic Vivaldi moves once for each sample. Ours keeps the last observation of each site and relaxes all of those
springs. `TestAccuracyIsNoWorseThanSerf` gives both the same random samples of the measured matrix (213 cities).
The median relative error over all pairs, for three seeds:

| samples for each node | all springs | Serf 0.11.0 |
|---|---|---|
| 100 | 6.2 to 6.4% | 11.1 to 11.7% |
| 1,000 | 5.2% | 7.2 to 7.4% |

## The first version failed inside the overlay

Random samples flatter both. In the overlay, a node hears mostly from near sites and 8 ring neighbours. The first
version also weighted short springs more and discounted outliers. Whole regions settled in the wrong place, and
stayed there: a misplaced node never shortlists its real neighbours, so it never gets the sample that would correct
it. Wellington chose a replica site 93 ms farther than its best.

The next table is `BenchmarkConvergence`, 20 s after a simultaneous start, with one seed. Runs differ a lot when
local minima are the cause, so read only the large differences. Excess is the RTT to the chosen replica site less
that to the best one.

| variant | model, 150 sites: error p50 | excess p99, ms | measured: error p50 | excess p90 / p99, ms |
|---|---|---|---|---|
| first version | 11.7% | 89 | 16.1% | 9 / 71 |
| only: renew the 16 oldest springs each round | 4.9% | 0 | 12.4% | 8 / 55 |
| only: probe 4 unmeasured near sites each round | 13.4% | 15 | 13.1% | 0 / 29 |
| both (the base of the next rows) | 3.6% | 0 | 9.3% | 0 / 56 |
| base, half steps | 9.9% | 0.5 | 10.2% | 0 / 29 |
| base, no weight by remote error | 12.7% | 0.7 | 10.9% | 0 / 0 |
| base, no height | 3.7% | 0 | 10.9% | 0 / 29 |
| base, no outlier discount | 5.2% | 0 | 10.5% | 0 / 21 |
| base, probe spare neighbours and long links too | 4.1% | 0 | 8.6% | 0 / 31 |
| base, equal weights while the own error is high | 3.5% | 0 | 9.6% | 0 / 27 |
| chosen: the last two, 128 springs, stronger outlier discount (2 seeds) | 2.9 to 3.1% | 0 | 8.4 to 8.8% | 0 / 10 |

Equal weights matter most early: at the moment when all nodes have joined, they cut the median error on the model
from 22% to 8%. The exploration costs connections, about 95 for each node instead of 56. Damping was a wrong guess:
the system was stuck, not oscillating.

## More seeds showed two more local minima

Both appeared at 303 sites, and both figures are from 20 s after the start.

**A region in two places.** Each half had near sites and so looked settled. Over five seeds, the worst site's excess was
0.01, 21, 7.8, 4.5 and 0.06 ms. A node now measures the sites that its near sites call near, whatever their coordinates
say. The worst excess became at most 0.14 ms, for about 6 more connections.

**A continent folded the wrong way.** Near sites alone make a node's error low, which ended the equal weights too soon.

| the weights stay equal according to | p90 error for six seeds, ms |
|---|---|
| the squared error | 77, 18, 52, 24, 21, 64 |
| the error | 27, 13, 23, 33, 12, 35 |
| a temperature that falls 0.3% with each sample | 16, 11, 23, 20, 11, 23 |
| one that falls 20% with each renewal of all springs | 28, 16, 47, 29, 16, 34 |
| chosen: 10% with each renewal | 19, 14, 26, 26, 11, 37 |

The third is a little better at this size, but by arithmetic a cluster of 12 sites would need about 20 minutes to cool.
The chosen one costs 0.5 points of median error in the comparison with Serf.

## Cached coordinates were stale

With the site cache on at 303 sites, the p90 error of estimates between two remote sites was 83 to 101 ms, against
17 to 20 ms with the cache off. Cached sites are not contacted, so they kept the coordinates of their first seconds,
and one random entry for each piggyback is too slow. Each round now asks one site for news of the 128 oldest entries.
The p90 error fell to 19 ms, for about 100 more bytes/s.

## Paths that no coordinate predicts

On the measured matrix, the excess at p99 stayed at 39 to 71 ms after two minutes: some remote cities have one fast
path that looks like an outlier. A node now probes one more site each round for every 15 ms of its replica RTT, so sites
in dense regions pay nothing. In one run with the cache on, which also had the previous change, p99 was 5 ms and the worst
site 68 ms. With the cache off there are no further sites to probe, and the tail remains.

## The RTT filter

A median of the last few samples was not built. Queueing only adds delay, and a busy link fills any short window
within one spike. The filter takes the minimum of each second, then the lower quartile of eight. On 303 real processes
that overloaded one machine, the median error was 14% when writes first worked, 6.8% after 10 s and 4.6% after 60 s.
