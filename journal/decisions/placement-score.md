# Which site owns a document, and when it moves

## Problem

With editors in several regions, placement must keep the mean ack within 10% + 5 ms of the floor, keep the tail short,
and stop moving. The design proposed the mean of squared latency. All figures are from `bivane-bench replay`, on the
distance model for 300 public points of presence ("model") and on measured RTTs between 213 cities ("measured").

## The score

`scenarios/distant-teams.toml`, 123 sites, seed 14. Ack mean / p99 in ms.

| score | all, model | all, measured | 1:1 editors, model | 2:1 editors, model |
|---|---|---|---|---|
| mean floor | 71.7 | 96.1 | 77.5 | 62.5 |
| mean | 74.4 / 277 | 99.6 / 301 | 81.5 / 216 | 64.4 / 206 |
| 3/4 mean + 1/4 root mean square | 74.6 / 266 | 99.6 / 296 | 80.5 / 184 | 64.5 / 207 |
| **1/2 mean + 1/2 root mean square** | 75.7 / 259 | 101 / 282 | 82.7 / 170 | 65.6 / 196 |
| squared | 81.3 / 216 | 105 / 249 | 86.4 / 127 | 75.2 / 180 |

The square has the best tail. It puts a 2:1 document a third of the way toward the minority, which misses the bound on
the mean: 75.2 against 73.8 here, and 76.2 against 72.3 with seed 15. The even blend meets it in every group, on both
maps and both seeds, so it is the default. The others were removed; 4039bb0 and every commit up to 51a40c3 have them as `replay --score`.

A first comparison on 43 sites showed almost no difference, because such a map has few sites between regions. It does
show Koala's rule. `scenarios/ping-pong.toml --scale 0.5`, 200 documents, 150 s, seed 11, model and then measured:

| score | ack mean | ack p99 | moves | most for one document |
|---|---|---|---|---|
| mean | 91.4, 91.6 | 215, 226 | 78, 124 | 1, 1 |
| 3/4 blend | 90.7, 91.4 | 212, 223 | 102, 149 | 1, 1 |
| centroid every 100 edits | 95.7, 99.9 | 265, 315 | 702, 520 | 23, 13 |

The plain mean does not flip here. Stability comes from the weights and the least gain, not from the square.

## The peak's p99

The peak's ack p99 was 190 to 200 ms before any fault. The first guess was the blend. A static model of `peak.toml` (every document
at its best site, paths 2.5% longer plus 1.5 ms) refuted that: the blend gives 154 ms. The cause was the wait. Most
two-location documents see a burst every few minutes, and a burst ends before the move that it pays for.

A replay of two-location documents alone shows it: 303 sites, 3,000 documents, 1,000 edits/s, Zipf 0.5, 20 s of warmup and 100 s
measured, seed 1. They are 8% of the peak's edits, so their p90 is about its p99.2. A replay is deterministic, so each row is one run.

| change | mean | p90 | p99 | moves after warmup |
|---|---|---|---|---|
| before | 76.7 | 202 | 316 | 526 |
| each open counts as 32 expected edits | 76.3 | 164 | 259 | 27 |
| that, and 0.25 of the root mean square of the latency above 120 ms | 78.4 | 160 | 232 | 25 |
| **that, and 0.6 of the latency between 130 and 160 ms** | 76.7 | 157 | 266 | 31 |

With seed 94, the first and last rows have a p90 of 205 and 157 ms, and on the measured map 234 and 176 ms.

The unbounded penalty has the best far tail, but it moved a 2:1 document with 200 ms between its regions to the middle, 47% above
its mean floor. It was not kept; `--score squared` makes a similar trade. In the static model, seeds 1 and 2 and then the measured map:

| score | peak p99 | mean of two-location documents |
|---|---|---|
| mean | 185, 185, 182 | 76.1, 76.7, 85.3 |
| blend | 154, 153, 165 | 78.6, 79.2, 87.1 |
| squared | 147, 143, 159 | 82.4, 83.1, 89.9 |
| blend and 0.75 of 130 to 160 ms | 144, 143, 158 | 79.5, 80.0, 87.7 |

The penalty's range was chosen on this model, so it suits a planet-sized map with this share of distant editors. Minimising the square or the
maximum among sites within 8% + 3 ms of the best mean gained nothing (155 ms). On the 63 sites of `baseline.toml` no score
that was tried gets below 167 ms, because few sites lie between regions.

The price is a move for documents that are opened and never edited.

## A document that never followed

One run of `baseline.toml` had an infinite `follow_ms`. Its logs were gone, and two causes were found since. After a failover, an idle document
waited for an edit even when its site and editors were back; that is fixed. And the figure is infinite when the editors' own site is
down as their phase ends, which a run of `stale-routes.toml` showed and no placement avoids.

## The weights

Edit counts let a closed-loop editor beside the owner outweigh everyone, so they were never used.

**Seconds with an edit, decayed in real time and capped.** This passed the 150 s runs and failed the 3-hour ones. An
editor who types one burst in several minutes never reaches the cap, so its weight is noise.

**Full weight after any edit, decayed in typing time.** The clock advances only while others type, so an editor fades
only when it is silent by comparison. The same change made small gains stop counting after 30 minutes with the same
editors, and evened the blend; the three were not measured apart.

`scenarios/ping-pong-long.toml --scale 0.5`, 100 documents, model and then measured:

| weights | seed | moves | most for one document | after the first hour |
|---|---|---|---|---|
| real time | 1 | 69, 107 | 4, 4 | 19, 16 |
| typing time | 41 | 38, 79 | 1, 1 | 0, 0 |

The price is that editors who stay connected and do not type count for 11 to 15 minutes, and fade over about 15 more.
Any shorter period cannot tell them from a region that waits for its 5-minute turn. They can keep a document but not
take one, because only edits that gain pay for a move.

## What a move must carry

A new owner that knew nothing saw one region's HTTP writers, concluded that the others had left, and moved the document
again within 4 s. The history now carries up to six entry sites. A new owner also waits 1.5 s, because the nearest
subscribers reach it first.

## Replacing the fitted term

The term between 130 and 160 ms helped only the one quantile that it was fitted to. This static model puts 3,000 two-location
documents at their best sites, and gives the ack p99 / p99.9 of all edits when those documents have 4%, 8% or 30% of them.

| score | mean | 4% | 8% | 30% | measured map: mean | 8% |
|---|---|---|---|---|---|---|
| blend | 78.1 | 115 / 212 | 154 / 238 | 202 / 279 | 86.7 | 163 / 229 |
| blend and the fitted term | 78.8 | 116 / 213 | 143 / 238 | 204 / 279 | 87.1 | 157 / 233 |
| minimax | 90.6 | 125 / 177 | 153 / 186 | 174 / 208 | 97.2 | 158 / 193 |
| cubic mean | 84.5 | 114 / 185 | 144 / 200 | 177 / 216 | 91.8 | 155 / 198 |
| blend and twice the excess above 100 ms | 82.8 | 110 / 198 | 138 / 212 | 193 / 233 | 89.8 | 154 / 213 |
| blend, half that excess and its square / 50 ms | 83.1 | 116 / 184 | 144 / 200 | 177 / 216 | 90.7 | 155 / 199 |
| **blend and its square / 100 ms** | 81.5 | 119 / 191 | 146 / 204 | 179 / 217 | 89.5 | 156 / 204 |

None of about 50 rules reached both 140 and 200 at 8%. The sixth row came nearest, but its mean excess in `distant-teams.toml` was 12.4, 12.5 and
13.5 ms, against a bound of 13. The chosen rule has 8.7 and 10.1 ms with the first and third of those seeds, and 10.3 on the measured map.

A replay of 1,500 such documents on 303 sites, in which p90 and p99 are about the peak's p99.2 and p99.92:

| score | mean | p90 | p99 |
|---|---|---|---|
| fitted term | 77.2 | 156 | 275 |
| sixth row (c7c9ead) | 82.6 | 152 | 200 |
| chosen | 80.4 | 153 | 199 |

Any convex penalty lets one distant editor pull a document away from a large team. Limiting it to a multiple of the mean could not
both move a 2:1 document and keep a 3:1 one. The slowest 30% of the people therefore count only with the excess of the next.

The entry site as a second replica was not built. It needs a new rule of consensus.
