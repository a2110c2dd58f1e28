# Hints and path compression

Each variant is one changed line, built apart and run with `--node-binary` on four 8-core hosts with real syncs.

## Hints

Off: `startLookup` does not ask the hint holders. `scenarios/cold-open.toml`, 303 sites, whole open in ms:

| | seed 31, p50 / p99 | seed 32 | seed 33 |
|---|---|---|---|
| hints | 45 / 183 | 54 / 265 | 56 / 352 |
| no hints | 170 / 516 | 166 / 528 | 170 / 522 |
| first scenario, hints | 29 / 54 | 30 / 47 | 35 / 86 |
| first scenario, no hints | 31 / 62 | 32 / 70 | 35 / 101 |

The first scenario opened at London what Paris had created. It passed, and this comparison showed why: without hints it
is as fast, because so near a site holds a replica. The present one opens at a site that holds none. Its 50 ms bound is
on the whole open, election included, and two of three seeds missed it. Hints stay on.

## How many holders

Two nearby sites share only part of their nearest 8, so they often chose different inner holders, and the outer one usually needs a dial.
A static model on 303 sites, with the owner among the requester's nearest 8, gives these lookup times in ms:

| inner holders asked, and told | p50 | p90 |
|---|---|---|
| 1, 1 | 16 | 140 |
| 2, 2 | 10 | 63 |
| **3, 3** | 8 | 24 |
| all, 1 | 9 | 21 |

Asking all costs eight calls for every miss, also a creation's. With three, a replay of `cold-open.toml` (seed 32) went from 44 / 283 to 34 / 178 ms.
Voters no longer get hints, which offsets part of the extra messages.

## Push against pull

Pull only: a new owner does not send its record to former owners, which learn only from the replies that they forward.
`scenarios/stale-routes.toml`, about 116,000 requests a run:

| | forwards per 1,000 requests, seeds 32 and 33 | most forwards | read p99, ms |
|---|---|---|---|
| push | 5.7, 5.7 | 2, 2 | 608, 724 |
| pull only | 6.8, 6.5 | 3, 3 | 616, 732 |

The pull-only run with seed 31 produced no report, and the cause was not examined. Push gains little on average, but
pull alone reaches the limit of 3 forwards. It costs at most four small messages a move, so it stays.
