# Telling a busy peer from a failed one

## Problem

Probes were answered by the event loop, so a long queue looked like silence. Timeouts followed the node's own late timers and a peer's
late answers, which covered about a second. Beyond that, load caused suspicions, and those caused elections, dials and repairs.
Longer timeouts are no answer, because a busy node that stops must still fail over within a second.

## Design

A reader goroutine answers a probe itself when the loop is late, and ordinary frames carry the delay. This is a true round trip, so it
says nothing through a one-way partition, and it costs nothing unless somebody waits. Periodic notices to all peers were rejected by
calculation: 96 nodes with 60 peers each would send 58,000 a second at the worst time.

A deadline is compared with the time up to which the loop has handled its input. That one rule replaced `LagEstimator`. The estimate of
the network's delay stays, because no node can report a queue in which its report would wait. `BenchmarkColdOpensUnderCongestion` at 100
packets a second gave 107 and 125 opens/s, against 102 and 126 in [network-congestion.md](network-congestion.md).

## What failed

**No answer for a loop that had stalled for 250 ms.** After a pause of 400 ms, the reader ran before the loop and dropped the only probe.
A notice now always leaves, and carries the length of the stall.

**Assuming that goroutines outside the loop run promptly.** In a run of 96 nodes on 8 cores, where a continent returns from a partition
during a storm, two seeds had 93 and 168 false failovers. Most suspicions said that the loop had hung. Stack dumps at those moments showed
it runnable: Go puts a preempted goroutine behind thousands of clients' readers, and the peers' readers wait there too. Others showed
turns of up to 4.8 s that were writing replies all the time.

Go runs a goroutine that a timer wakes ahead of that queue. The watchdog uses this to send notices on connections with unread input, and
to excuse the stall. Steps within a turn excuse it as well. In the simulator, at ten times a node's capacity in edits, about half of the
seeds had 27 to 119 failovers before, and none of 10 afterwards.

**Setting the watchdog's next timer after its notices.** With a tenth of a core it was preempted while sending, and then waited for
seconds like the rest: 69 false failovers on the second seed.

**Taking a wait for a CPU core for a hang.** The kernel also keeps a whole process waiting. The watchdog now excuses that time, and has
backup timers. Two runs on 8 cores then had no false failover, against 17 without the backup timers, and 3,743 and 4,492 at b45131c.
Their recovery still took up to 42 and 33 s. A site that returns with old disks had none, against 3,581.

## The false failovers of a mass repair

These had nothing to do with detection. With 120,000 closed documents on 4 cores, the crash of the busiest site caused 5,204 of them, and
no node was suspected when they began. They began 48 s after the crash: 25 s until closed documents are repaired, and 20 s until the
second replica of each no longer waits for the first. A closed document has no leader, so that replica won the election, although the
owner was only behind with its repairs. A request at another voter had the same effect.

A replica now first wakes the last owner if that is available, and campaigns when the owner declines or after one timeout. The next run
had no false failover. The rule only delays a campaign, so it cannot affect safety (I1).
