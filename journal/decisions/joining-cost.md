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
An idle node in a site of eight costs 4 ms a second, for 10 frames and 64 time slices, so the formed cluster should need 10 cores.

## Where the CPU time goes

309 nodes on four cores have the same share of a core as 2,464 on 32. They formed in 75 s, for 0.9 s of CPU time each, and kept the cores full.

The missing cores are wake-ups. 4,700 frames a second caused 82,000 context switches, and each wake-up finds the caches cold. The fabric's event loop was 23% of the time, Go's scheduler and `sysmon` 31%,
handshakes 13%, and the readers 8%. A join makes 70 connections. So the number of things that wake a node matters, and several of them grew with the shortage of CPU.

| a second, at 200 to 270 nodes | before | change | after |
|---|---|---|---|
| Keepalive probes | 1,040 | An overlay reply needs no acknowledgement | 370 |
| Overlay exchanges | 1,480 | Rounds wait while timers are late (`link.StretchInterval`) | 1,090 |
| Floods of the cluster state | 780 | So does a burst of boots | 480 |
| Health checks | 340 | So do the rounds that have found nothing | 300 |
| Checks of the watchdog | 3,500, or 17 for each node | An idle process checks every 400 ms | 2 to 5 for each node, during a crash |

The first four changes were measured together. They cut the frames from 7,200 to 4,700 a second, but the start was no faster: eight joins run at a time, and the upkeep takes whatever CPU they leave.
The delay of the event loop could not be the signal, because a starved idle process has empty queues whenever it runs.

With 1,500 further boots in the cluster state, two subscribers that visited all nodes for each change took 4%, and the state's encoding 6%. The visits are gone, and a bucket of the digest has 2 rows instead of 8.

For the crash, 132 nodes on four cores recovered in 11.5 and 11.9 s, and in 9.3 s once a starting node's rounds and the background redials waited too. With 180 nodes they collapsed:
9,300 busy notices a second answered 3,200 probes, most of them on new links that no request was using. Those links are now probed every 2 s, which gave 5,500 notices, and twice the handshakes a second.
That cluster still took 20 s. Each of its nodes shares a home shard with most others, so it needs five times the handshakes for each node that 909 do.

### At full size

These are single runs. In the first column the host withheld a fifth to a quarter of the CPU time, so the two columns do not show the gain of the changes between them.

| nodes | before the rare probes, with starts paced at a run queue of 2 for each core | with the rare probes, and a run queue of 16 |
|---|---|---|
| 2,464 on 32 cores | 1,580 had started after 210 s, for 2.7 s of CPU time each. The upkeep alone filled the run queue | 1,837 after 75 s, at a steady 21 to 25 a second, for about 1.05 s each. `fork` then failed with `EAGAIN`, at a limit of the machine that was not identified |
| 909 on 28 cores | They formed in 74 s, and had not recovered 15 s after the return | They formed in 52 s, and recovered in 20.5 s with no false failover |

That recovery is slower than the 15 s above, which had 3 false failovers. The cause is not known. Boots are now signed, which costs each node 170 µs for each of 300 restarts, or 46 s of CPU time.
The slower floods of boots and background redials may also leave a returned node suspected for longer, although they helped with 132 nodes. With 105, two runs with them took 4.6 and 5.6 s, and two without 3.7 and 7.4 s, which decides nothing.

The CPU stands in the way: the idle cluster uses 8 cores, the outage alone 23, and the return all 28 for 20 s. In the smaller clusters, the outage's load was refused redials of watched peers (11 to 13 a second for each node),
the isolation checks of first suspicions, and the witnesses' calls. The return's was handshakes (22%), `sysmon` (12%), busy notices (5%) and signatures (4%).

Two faults showed on the way. An overloaded node took its own stalls for a slow uplink once its queue had drained, so the margin of its health checks now includes the lateness of its timers.
A node asked only nearby sites for the sites that it lacked. Asking a distant one too completed all maps of 105 sites within 6 s in eight seeds, where one had gaps after 15 s.

### Tried or considered

- **One processor for each node** saves 7%, and a timer slack of 1 ms, which slows `sysmon`, another 5%. Both only tune the harness, so neither is used.
- **Redialling a refused address every 10 s.** It showed no gain, and a peer that returns without a new boot would be hidden for that long.
- **One node of a site measures, and the others borrow its RTTs.** That would save most of the 70 connections. But they are also the warm links of cold lookups, so it trades latency.
- **Notices only for new input** would spare a starved node most of its 7 a second on each link, and leave its watchdog 250 ms less to be late.

## The return of a region at full size

A profile of 909 nodes on 28 cores, in which the recovery took 42 s with 8% steal, had 52,000 connections and 1.3 GB of traffic in the first 18 s. A returning node needs about 45 connections, and got over 200.
Handshakes took 15% of the time, the kernel's clearing of new heap pages 11%, and the signatures of boots 6%. The slower floods, which had been suspected, were not changed.

The smaller clusters had hidden both main causes, because there every node is connected to most others, and a burst has few boots. `BenchmarkRegionReturn` simulates all 909 nodes in three minutes, and counts what they send.
Counters for each caller of a dial gave the parts below.

| change | gain by itself, in the simulator |
|---|---|
| A node that has forgotten its suspicion of a new boot sends it no request for a comparison, unless they shared a group. That request had undone the earlier change, which was meant to spare these handshakes | 10,300 of the return's 27,700 connections. 2,800 of those were then opened for other reasons |
| A new connection carries no entries during a burst of more than 32. With its certificate, a signed boot has about 600 bytes | 454,000 of 2.0 million entries. With the row above, the requests for buckets fell from 8,600 to 3,000 |
| A failure that only a measurement has found starts no isolation check and no probes of its site | In the outage, 12,800 suspicions fell to 7,900, and 147,000 frames to 130,000 |
| A restarted node explores no further sites for 10 s | Exploration was 9,600 of the remaining 20,100 connections. Waiting only for the node's own recovery had saved 200 |
| The launcher sets `GOMAXPROCS` in a node's environment | On the real machine, 9 threads a node instead of 15. The runtime had started with every processor of the machine, and it never ends a thread |

| real nodes, without the fourth change | before | after |
|---|---|---|
| Recovery of 909 on 28 cores | 20.5 s | 11.3 s with one false failover, and 10.3 s with none |
| Connections in the first 18 s | 52,000 | 24,000 |
| 2,464 on 32 cores | `fork` failed near 1,840 nodes, which is about 30,000 threads | They formed in 147 s, with 4,171 s of CPU time, 22,600 threads and 62 GB. One run |

With the fourth change and unrelated ones, two further runs took 9.4 s without a false failover, and 14.1 s with two. In the second, the processors waited 98 s for their host, against 10 s in the first.
Those two came 12 s after the heal, while documents were still recovering, and were not traced.

The cost for each node still grows with the cluster: 1.0 to 1.2 s with 909, and 1.7 s with 2,464, whose upkeep fills the cores during the last third of the start.

What remains is CPU time. The idle cluster takes 8 of the 28 cores. Of the return's samples, the signatures of boots have 9%, handshakes 10%, and Go's scheduler with `sysmon` 17%.
Each node verifies each boot once, so only a cheaper signature would lower the first. Each entry still reaches a node about eight times, because every active link carries every change.
Sending digests first would trade those bytes for a round trip and two frames, which by estimate cost as much.
