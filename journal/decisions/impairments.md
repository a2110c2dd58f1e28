# Sites that are slow for a while, or flap

## Problem

- A disk that stalled for 2 s in every 4 caused 100 to 140 changes of owner in 10 documents in 30 s. Documents returned after each stall.
- RTTs that were measured during a 20 s spike were cached for 30 minutes, and kept documents from Paris in New York.
- When a site's uplink gained 100 ms, its busy links showed that and its idle links did not. Distant sites looked nearer than its followers.
- Flapping links moved a document with editors in two regions up to 9 times.

## Options

Shorter lifetimes for measurements fix only the second fault, and make flapping worse. A minimum over several minutes ignores flapping,
but would move a document onto a path that is slow now. Neither was built.

Instead the node that causes a delay measures it against three neighbours, and publishes it as one number. RTTs between sites keep their usual
values, so nothing is stale afterwards, and the score charges the delay only to documents that can avoid it.

Slowness that no single site explains remains. For that, a document that has been placed for its present people is *settled*: it moves at once only
if nobody loses much and the gain is large, and otherwise when the gain has lasted for 35 s.

## What each rule gains

Each row removes one rule, and gives the result of the simulated test that then fails.

| without | result | with it |
|---|---|---|
| Holding an impairment for 40 s (1 s instead) | 5 to 10 changes of owner under a flapping disk | at most 2 |
| Ignoring late RTT samples of an impaired uplink | 3 moves when an entry site flaps | 1, the initial one |
| Comparing syncs with those of the neighbours | Replicas move when all disks are slow | none moves |
| Marking a site that is isolated twice | 6 returns in 6 isolations | at most 2 |
| The 35 s for a settled document | 3 moves under spikes of 25 s | 1 |
| Measuring again when the owner's own RTT to the entry site changes | 3 moves in the same test | 1 |
| The 15 s lifetime of a surprising measurement | Still in the wrong region 60 s after a spike | back |
| Waiting 2 minutes for editors who are cut off | The document leaves them at the first outage | it stays |

On real processes, the stalling disk now causes one change for each document in the first 30 s, and none in the next 30.

## Flapping links

A replay of `faults/flapping-links.toml` with 60 documents gave 65, 70, 48, 51 and 63 moves for seeds 1 to 5, and at most 4 for one document.
One run on real processes had 164 moves in 150 documents. That missed the goal of one move on average.
Many of those moves left a single slow link at once. They now wait for the 35 s too, unless the owner has published an impairment. With the score of that
time, seeds 1 to 3 went from 72, 81 and 60 moves to 56, 50 and 41, and their mean acks rose by 0.4, 3.7 and 0.5 ms.
On real processes, with the final score, one run still had 169 moves in 150 documents. The cause of that gap is not known.
Earlier versions reached 10, because stale edits from a returning site made the owner drop editors who had gone to its neighbour.

A harsher variant draws three new European sites every 20 s, so that most owners are hit. It gave 160 moves and at most 7 with impairments
alone, and 104 and at most 5 with settlement. That misses the goal of 4. About three in five of those moves leave an impaired owner, and most of these gain
100 to 200 ms an edit, so they were kept.

## Wrong guesses

- A survey added the surveyor's nearest sites from its estimates, without a ping. Those counted as measured, and one stale value caused two moves.
- Only a move back toward the previous site counted as a reversal. With a delay that follows the owner, a document circled three sites
  and moved 7 times in 5 minutes. Any second move for the same editors now counts.
- While a handoff was undecided, the only way out of an impaired site in Amsterdam was Hong Kong.

## Limits

A fault that paused for more than 40 s got its documents back each time, until [the hold began to grow](../bugs/fault-with-long-pauses.md).
