# Flapping links added moves

Recorded in [impairments.md](../decisions/impairments.md), and listed by a model acting as an independent tester.

`faults/flapping-links` allows 150 moves of its 150 documents. About half of its moves are the documents' first placement, which also happens
without faults. These are single runs of seed 1, on a machine with a load average of 60 to 90.

| build | replay | real nodes |
|---|---|---|
| Without the faults | 83 | 80 |
| With them | 139 | 164 |
| The 35 s of a settled document start again at any review that finds no sufficient gain | 139 | 152 |
| A settled document needs a gain of 25% instead of 10% | 134 | 156, and 5 for one document |

Neither change met the limit, their gain may be noise, and the mean ack rose from 117 to about 125 ms with each, so neither was adopted.

## Cause

A replay that printed each move showed two kinds among the 67 that the faults added to 88.

- 61 left London, whose links were all 100 ms slower, and each gained over 50 ms an edit. No document left it twice. A steady fault causes
  the same moves, and they are right.
- The others followed one flap of the links between New York and Europe, and many returned later. The rule of 35 s did not apply to them,
  because their people had changed since their last review, which happens at every turn.

## Partial fix

A document with distant editors also counts as settled for a minute after the RTT to one of them has risen sharply.

| replay | moves before | after | mean ack before, ms | after |
|---|---|---|---|---|
| Seed 1 | 155 | 144 | 112 | 112 |
| Seed 2 | 120 | 106 | 97.3 | 97.7 |
| Seed 3 | 122 | 107 | 95.2 | 96.9 |

On real nodes, a new editor's arrival also skipped the 35 s, and the bench's probes after each heal are such editors. It no longer does
while the RTT has risen. One run each had 187 moves before that change and 167 after it, and at most 5 and 7 for one document.

## Followers

The high maximum came from documents whose silent editors left an isolated site and returned. Since they keep their weight, real nodes had 151 and 144 moves, and at most 2 for one document.

A log of every planned move then showed a third kind, which reports do not count: followers that changed under the same owner, up to four times for one document. A follower left London for Milan, Milan was isolated,
and the repair put the follower back in London, because repairs ranked sites by RTT alone. Repairs now use the ranking of moves, in which an impairment counts as distance.

| replay | changes of followers, before | after |
|---|---|---|
| Seed 1 | 111 | 30 |
| Seed 2 | 63 | 61 |
| Seed 3 | 117 | 65 |

Nearly all that remain take a follower out of London. The moves of owners did not change beyond noise: 141, 100 and 106 before, and 145, 110 and 104 after.

## The test's bound was wrong

It allowed the faults a quarter more moves in all. With seed 1 and one fault at a time, the replay has these:

| fault | moves |
|---|---|
| None | 87 |
| New York's links to Europe flap | 87 |
| Milan is isolated eight times | 89 |
| All of London's links flap | 140, of which 60 leave London while it is impaired |

Each of those 60 gains 150 to 200 ms an edit during a flap, and no document returns while the flaps last. Meeting the bound would mean leaving most of them there.
The scenario's limit of 150 has the same flaw, and is unchanged: first placements and those departures nearly reach it.

## Load is not taken for distance

Moves had doubled under CPU steal and tripled after a big site's crash, which suggested that queueing enters the RTTs. It does not. With a process that took 30% of each core in bursts, and acks of 46 instead of 30 ms at p90, the
RTTs in the decisions were 12.3 and 26.1 ms, against 12.2 and 26.1. A filter of each second's minimum removes the queues.

The extra moves follow clients that have changed their site. In that run, 443 planned moves went from London to Frankfurt, which had become the only entry site of those documents while London was busy.
In the [busiest region](../decisions/full-size.md), 14,276 of 31,569 went from Guadalajara to Querétaro, where displaced clients waited for Mexico City. Such clients stay for up to 10 minutes, and each edit gains a round trip between the two
sites, so these moves were kept.

## Tests

`TestSpikeDoesNotMoveADocumentWhosePeopleHaveJustChanged` and `TestRepairAvoidsASiteWithASlowUplink` in `placement` fail without their fixes. `TestFlappingLinksAddFewMoves` in `harness/bench/replay` compares replays with and
without the faults at a tenth of the size. It keeps the old allowance for all moves but the departures from London. It also allows no further move to London, and one further move for any one document.
It fails if an impairment is held for 1 s, and if a settled document does not wait.
