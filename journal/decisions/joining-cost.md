# The cost of joining

## Problem

909 nodes need 5 cores in steady state, but did not form a cluster on 16. Joining cost more for each node when it was slower, which breaks I10.

## What the frames were

459 nodes on six shared cores, with a counter for each kind of frame. After 40 s, 273 nodes had started, and they sent 23,000 frames a second. 14,900 of them were floods of the cluster state, for 3.5 boots a second.
A frame cost about 250 µs, because it wakes two sleeping processes.

## Changes

| change | gain by itself |
|---|---|
| A burst is a debt of 2 s for each change, and no longer 32 changes in 2 s. It goes to three fixed peers and one in turn, at intervals that grow to 1 s | 14.3 to 1.6 frames for each change and node, with 80 simulated nodes and five changes a second. On real processes, 14,900 to 870 frames a second |
| Unread busy notices get no notice. Each is padded to one size, because a starved node cannot decrypt its input | Not measured alone. It removes a loop in which two starved nodes answer each other on every connection |
| The watchdog stops its backup timers | Not measured alone. Four of its five wake-ups for each check go. With the flood fixed, the scheduler and `sysmon` were 40% of the nodes' CPU time |
| The creation of the cluster sends a hello only on watched links, and its search is spread over 10 ms for each known node | Not measured alone |
| A busy node repeats a dial with the longest timeout | Not measured alone. A handshake that timed out was discarded, and repeated at the same timeout |

## Rejected

- A digest to all peers every 5 s during a burst: with a request and an answer for each, 12 frames a second. One peer in turn costs 3, and also reaches the 5% of nodes that no fixed link leads to.
- Answering only input that has grown since the last notice: each notice is new input, so the loop would not end.
- Counting the redials of watched peers against the limit of 8: with 50 unreachable peers, one that returns would wait for 30 s.

## A region's crash and return

With the changes above, on an idle machine: 909 nodes form on 16 cores, where the build before them had not after 170 s. The return of Europe then collapsed there, and took 15 s with 3 false failovers on 28 cores.
2,464 nodes did not form on 32 cores: after 235 s they had used 7,123 s of CPU time and 101 GB.

Probes and dials by caller, with 219 nodes of which 69 crash:

| caller | a second | change |
|---|---|---|
| Isolation checks, one for each failed dial | 2,070 probes | A failed dial starts none in the 75 ms after a check has passed |
| Redials of suspected peers that nothing waits for | 1,270 handshakes | A new boot in the cluster state ends such a suspicion, as if the peer had never been contacted |
| Prompt redials | 1,690, which the kernel refuses | None |
| Hellos that announce the end of a recovery | 1,900 | None. Placement reads that flag of unwatched peers too |

The effect of those two changes on the recovery has not been measured.

## 2,464 nodes

The launcher now waits for a short run queue before each start. 2,464 nodes had still not all joined after 238 s, with 5,890 s of CPU time: 25 cores on average.
An idle node in a site of eight costs 4 ms a second, for 10 frames and 64 time slices, so the formed cluster should need 10 cores. The other 15 are not explained. The next step is a profile during the second half of that start.
