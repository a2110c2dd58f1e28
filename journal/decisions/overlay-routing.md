# The next hop

## Problem

A cold lookup crosses the overlay while a user waits. The goal is a median of at most 1.5 times the direct RTT at 303
sites, with the site cache off. The next hop minimises `alpha * ring progress + (1 - alpha) * RTT`.

## Values of alpha

`BenchmarkLookups` with the cache off: 18,180 lookups in each run on the 303-site model, with three seeds, and 12,780
on the measured matrix, with one. Stretch is a lookup's time, handshakes included, over the direct RTT.

| alpha | model: stretch p50 | p90 | hops p50 / max | measured: stretch p50 / p90 |
|---|---|---|---|---|
| 0.25 | 1.32 to 1.33 | 2.16 to 2.20 | 3 / 9 | 1.29 / 2.09 |
| 0.5 | 1.20 to 1.21 | 1.86 to 1.88 | 2 / 6 | 1.18 / 1.82 |
| 0.75 | 1.14 to 1.15 | 1.67 to 1.69 | 2 / 5 | 1.13 / 1.65 |
| 0.9 | 1.12 | 1.61 to 1.62 | 2 / 4 | 1.10 / 1.58 |
| 1 | 1.12 | 1.59 to 1.61 | 2 / 4 | 1.09 / 1.55 |

The first guess was 0.5, and it was wrong. Latency has already shaped the table, whose entries are mostly the 48 nearest
sites and the fastest holder of each long link. Weighing it again only adds hops. The default is 0.9. It is within 2% of
pure progress, and still lets a route pass over an entry whose RTT has grown to seconds; that case was not measured.

## The site cache made the tail worse

With the cache on, the p90 stretch was 3.0 instead of 1.6. The destination was usually known but not connected, and the
handshake takes two more RTTs, while the detour through the table adds 12% at the median. A cached site is now used only if
its link is open. The p90 fell to 1.65, and the median from 1.11 to 1.10. Lookups stay at two hops instead of converging to one.

## Lookups during churn

No lookup failed at 303 sites. Up to 7 in 18,180 ended at the second-closest site, and all of those started within 0.7 s of the
closest site's return, before its neighbours had redialled it. The churn test first counted these as failures. It now allows a
returning site 2 s, and is exact otherwise.
