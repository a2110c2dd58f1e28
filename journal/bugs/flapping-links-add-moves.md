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

## Still open

The first placements (about 90) and the departures from London (about 60) already reach the limit of 150. The high maximum came from documents whose silent editors
left an isolated site and returned. Since they keep their weight, one run had 151 moves, and at most 2 for one document.

## Tests

`TestSpikeDoesNotMoveADocumentWhosePeopleHaveJustChanged` in `placement` fails without the fix. `TestFlappingLinksAddFewMoves` in `harness/bench/replay`
compares replays with and without the faults at a tenth of the size, and is expected to fail.
