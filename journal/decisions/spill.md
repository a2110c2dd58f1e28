# Sending work to neighbouring sites

## Problem

Clients choose the nearest site, and documents follow them, whatever its size. In `storm-small-site`, 20,000 editors arrive at one node. Its
neighbours are idle and 10 ms away. Slower moves do not help, because a session costs its entry node almost as much when the owner is elsewhere.

## Options

| option | outcome |
|---|---|
| The busy node passes a reservation to a neighbour | Not built. The neighbour would keep planning the move back, and choose the busy site as its follower. |
| The node declares itself full | Not built. That is all or nothing, and also stops repairs. |
| The node announces a share, which owners and its gateway apply to random tickets | Chosen. |

## Which signal

Each row is one run of 67 nodes on 16 cores of a busy machine.

| rule | bystanders' excess p50, p99 in ms | what happened |
|---|---|---|
| Reads wait 2 ms more than four times as long as the neighbours' | 21, 122 (an earlier topology) | Loading the documents already set the share to 100%, so even the bystanders were sent away. |
| Edits wait that long, while sessions or documents arrive | 24, 252 | The node used all of its processor for 20 s with 16,000 moves waiting, while the measured delay was mostly below 2 ms. |
| Also when the waiting moves would take over 20 s | 4.5, 62 | It spilled within 4 s. The node kept 1,400 sessions, and the last document had followed after 15 s. |
| The same at once, and otherwise only after edits have waited 40 ms for 3 s (chosen) | 4.4, 52 (another seed) | The last document had followed after 19 s. |

We expected the delay to be the signal. A storm shows much earlier in the queue of moves, and a low threshold for the delay was harmful.
At two thirds of the CPU and without a storm, a threshold of 2 ms caused 5,143 moves instead of about 390, and a quarter more CPU time for each edit.
With 40 ms, two runs had 1,565 and 112 moves. We then added the 3 s, and have not repeated that run.

In a region that was short of CPU as a whole, spilling doubled the handshakes, and five times as many edits were waiting soon after a partition had healed. A ratio of
delays does not exclude that, so the neighbours' delay must be below 10 ms, and the share drops at once when it is not.

The goal of 10 ms is missed. The node serves the first 3,000 opens before it knows of the storm, which is more than 1% of the run, and its followers are
the neighbours that take the surplus. The load generator's own lag had a p99 of 9 to 13 ms in these runs.

Two changes were not measured alone. A spilled client's opens are refused for half a second, because it would otherwise cost its opens and then leave. A move
that waits at a spilling target is abandoned, because it blocked the move to the neighbour.
