# Flapping links add too many moves (open)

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
Most moves happen in the first minute, when the faults overlap the first placement, and no document moved more than 4 times. Which rule causes the
additional moves was not established.

`TestFlappingLinksAddFewMoves` in `harness/bench/replay` is expected to fail. It compares replays with and without the faults at a tenth of
the size (10 and 4 moves), because the miss of the limit itself takes 24 processes and 150 s.
