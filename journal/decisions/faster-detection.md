# How soon a silent site can be suspected

## Problem

The goal is a failover p99 of 300 ms where sites are dense, without false failovers under 1% loss. A node that stalls for 220 ms must keep its
documents, and one lost packet silences a connection for over 200 ms.

## Changes

- A client pinged only after 600 ms for 30 s after any busy notice. It now remembers notices for five times as long as they lasted.
- A client that connected during overload kept an RTT of seconds, and took its later correction for a new queue.
  The latency of an append now bounds the RTT, and a correction counts as of the previous sample.
- The Go library halved its queueing delay only after 2 s without a sample, so pings every 1.4 s kept it forever. Some failovers took 3 to 6 s.
- Clients and nodes repeat an unanswered ping or probe, which lets TCP repair a loss in one RTT. That made room for shorter timeouts.
- The silence of an active link counts toward the suspicion from its last frame.
- A node leaves time for one retransmission, unless somebody else reports the same silence and its links lose no packets.

## Result

The busiest of 33 sites is paused, with 87 nodes and about 740 edits a second on one 8-core host. Each row is one pair of runs, with 21 to 38 documents.

| Site and seed | Mean failover before, ms | after | Longest before, ms | after |
|---|---|---|---|---|
| Seoul, 1 | 558 | 422 | 1,423 | 920 |
| New York, 2 | 356 | 158 | 3,806 | 465 |
| New York, 3 | 522 | 213 | 2,593 | 639 |

The goal is missed. With 2.5 and 4 times that load, the hosts were short of CPU, and the longest failovers of three runs took 0.8, 5.6 and 11 s.
At twice the load, it took 4.4 s with 15% of the CPU time stolen by the hypervisor. With 43% stolen and no short keepalives it took 35 s. No run had a false failover.

## Rejected

- **Probes 30 ms apart.** Stalls of 180 to 220 ms then caused failovers, and a run on saturated hosts had two false ones.
- **A client that waits 50 ms for a pong.** On a saturated host, up to 1,100 typists a second dialled other sites without need.
- **Taking a pre-vote as a report of silence.** It gained nothing.
