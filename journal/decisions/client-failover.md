# Client failover

## Problem

When a user's own site fails, the ack must arrive within 1 s. The client and the fabric detect a silent failure
one after the other, and the fabric needs about 320 ms. So the client has about 300 ms. It must not leave a healthy
node because an owner is slow, and thousands of clients must be able to leave together.

## Detection

A timeout on the ack cannot tell a distant owner from a dead node, so the client pings after 100 ms and the gateway
answers by itself. A ping can queue behind an upload or behind back-pressure, so the gateway sends unasked pongs
meanwhile, and the client counts any byte. The old connection stays open until a replacement has sent Hello.

Timelines of three trials each, on four emulated European sites:

| Fault | Client leaves | Ack |
|---|---|---|
| Pause | 303 ms | 613, 620, 625 ms |
| Isolation | 361 to 401 ms | 706, 725, 734 ms |

Directly after the cluster's start on a busy machine, the client still left a paused node at 303 ms, but the acks took
706 to 909 ms, and 858 to 1,410 ms for isolation. The nodes' detectors stretch with their own timer lag.

Not built: telling a second site of the suspicion at the first missed pong, so that the two detections overlap.

## The reconnect storm

The first design passed every single-client test and collapsed in the first large run. The reproduction is
`scenarios/faults/reconnect-storm.toml`: 4,500 connections at one site, 45,842 edits, and an 8 s isolation, with all 20 nodes and
the generators on six cores that other work also used. That background load varied, so only large differences count.

| Version | Runs |
|---|---|
| Three dials at once, three more every 300 ms, each retrying by itself (e75b8f1) | 17,263 edits never acknowledged; did not finish in 150 s |
| Ordered dials, 16 hedges for each process, ping times that follow queueing delay (3bb4de8) | All acknowledged, with 124, 91, 1,235 and 0 violations |
| A blocked node is silent and closes nothing | 0 and 1 violations |
| Returns spread over 4 to 30 s, not 4 to 8 s (bedfb54, measured with later node changes) | 0, 0 and 0 violations; failover p99 3.6 to 4.8 s |

The violations that were examined were slow recoveries and, in the first version, missed deliveries.

I assumed that the dials were the whole cause. Counting the causes of disconnects showed a second loop: the gateway
sent `go_away` after any turn of over 500 ms, which was meant for a hung disk. Overloaded nodes passed their clients to
each other, and each reopen made the turns longer. Without it, one failover cost about 1.5 dials, down from more than 3.

The third wave was the return. All clients and 1,500 documents came back within 4 s, and ack p99 rose to 5 and 10 s.
Spread out, the return peaks at 1.0 to 2.7 s. The price is up to 30 s at the second nearest site.

With the six cores so contended that ack p99 reached 1.4 s before the fault, the last version still had 44 violations in one
run, and two runs did not finish. The fabric then also fails over falsely. No client policy replaces missing CPU.

## Returning from a distant site

After a power loss of every node, a client takes whichever site is ready first, often on another continent, and its
documents follow it there. We expected a quicker return to add a crowd to a cluster that is still recovering. It helped instead.
`faults/power-loss --disk emulated` with seeds 71, 72 and 73; both versions ran side by side, each on 12 cores of a busy machine:

| First attempt to return, when more than three sites are nearer | Ack p50, ms | Longest recovery, s | Moves | Slowest open, s |
|---|---|---|---|---|
| After 4 to 30 s | 37, 46, 34 | 8.1, 6.3, 9.2 | 1,649, 1,792, 834 | 5.3, 4.9, 5.8 |
| After 0.5 to 4 s (chosen) | 31, 31, 26 | 6.7, 4.7, 4.4 | 595, 895, 1,000 | 8.2, 6.9, 6.2 |

The failure of one site leaves its clients at one of the next three, so their return stays spread out.
