# Repairs and returns around a short outage

## The problem

A pause of 20 s of a busy follower causes about 11,000 replacements. Their removals and returns come just when the writes after the heal arrive. In the busiest region at its true density, the ack p50 also stayed at
40 to 45 ms for over 150 s after the faults, against 25 before them.

## Later repairs: built, and not kept

`paused-follower` ran on 12 cores of a machine with a load of 50 to 180 on 32. The ack p50 before the fault shows that noise. Each figure is one run.

| option | longest recovery, s, before client writes ranked above repairs | the same after that change | ack p50 of the first 5 s of those runs, ms |
|---|---|---|---|
| Every repair starts at 5 s | 27.5 | 4.7; with delayed returns 5.4, 5.1 and 4.1 | 29; 52, 51 and 29 |
| No repair before 25 s | 27.3 | | |
| Paced until 25 s: 128 at once and 32 a second, first those whose silent voter lacks an edit | 17.9 | 2.5; with delayed returns 7.5, 5.2 and 3.4 | 20; 43, 81 and 23 |

The recovery follows the machine's load more than the option. The quietest pair, which is the last, suggests a gain of up to a fifth. At full size, the pause of Monterrey took 3.1 s with the limiter's change and without any of these. The paced design is commit c5fb59a6, where it applied only to owners
with over 300 appends a second. In the simulator it leaves under 500 replacements of 1,000 in a pause of 14 s. It was reverted because it has a certain cost and no gain that these runs could show:

- Each of a document's two other sites fails at 5% an hour, so 20 s more with two voters lose its quorum with a probability of 2 × 0.05 × 20 / 3,600, or 1 in 1,800. The present window of about 6 s gives 1 in 6,000.
- With 15 faults an hour, and about 5 sites that share documents with each, some documents lose a quorum every 1.5 days instead of every 7. They are then unavailable until one of the sites returns. Nothing is lost.
- An outage of over 25 s has all replacements anyway. That is 84% of the outages of `simulate churn`, which last between 10 s and an hour.

`simulate churn` cannot resolve such rates. With 23 sites, 2 simulated hours had 3 faults, and no lost quorum with or without repairs before 25 s.

Cancelling needed no change. A queued repair checks its reason when it starts, and a running one until its voters change.

## What was kept

| change | why | its own gain |
|---|---|---|
| Followers move back only 10 s after an outage of 5 s or more | It takes those moves out of P5's period, and costs no redundancy | Not resolved by the runs above |
| The source passes only 20 ms of admitted moves to its scheduler at a time | The scheduler is a FIFO, so each chunk of a started move waited behind all admitted moves. One node had 3,068 unfinished | In the simulator, at 10 starts a second, over 60 of 300 moves end within 10 s instead of 5 |
| Beyond 128 unfinished moves to a node, a return needs edits that have lost 2 ms for each further one | Returns went in order of arrival, but a few documents have most of the edits | In the simulator, an edited document returns within 12 s, before half of 800 idle ones. It used to wait for its turn |

The last rule is only for moves that undo a failover or a repair. A storm needs its queue at the target, which spills by its length. Neither of the last two changes has been measured alone on real nodes.

## What stands in the way

A move is charged 2.5 ms at both ends, and a loop delay of 5 ms slows its class 21 times. A busy node therefore makes about 20 moves a second, and needs minutes for 5,000 returns. The changes above only reorder them.
A return to a node that is still a voter copies nothing, and probably costs less than it is charged. That was not measured.
