# How soon a silent site can be suspected

## Problem

The goal is a failover p99 of 300 ms where sites are dense, without false failovers under 1% loss. A node that stalls for 220 ms must keep its
documents, and one lost packet silences a connection for over 200 ms.

## Changes

- A client pinged only after 600 ms for 30 s after any busy notice. It now remembers notices for five times as long as they lasted.
- A client that connected during overload kept an RTT of seconds, and took its later correction for a new queue. Some failovers took 3 to 6 s.
  The latency of an append now bounds the RTT, and a correction counts as of the previous sample.
- Clients and nodes repeat an unanswered ping or probe, which lets TCP repair a loss in one RTT. That made room for shorter timeouts.
- The silence of an active link counts toward the suspicion from its last frame.
- A node leaves time for one retransmission, unless somebody else reports the same silence and its links lose no packets.

## Result

The busiest site is paused, on one 8-core host. Each figure is one run, and a range covers several. The runs afterwards had the rejected pong timeout of 50 ms.

| Site | Failover p50 before, ms | after | p99 before, ms | after |
|---|---|---|---|---|
| Tokyo, with its quorum 67 ms away | 692 to 792 | 491 | 1,284 to 1,780 | 1,112 |
| Mexico City, with the next site 27 ms away | 540 | 337 | 907 | about 1,080 |

The goal is missed. The slowest edits belong to distant editors, to documents that are moving, and to clients whose RTT estimate
includes a queue. With 1% loss and doubled jitter there was no false failover, and the p50 was 342 ms.

## Rejected

- **Probes 30 ms apart.** Stalls of 180 to 220 ms then caused failovers, and a run on saturated hosts had two false ones.
- **A client that waits 50 ms for a pong.** On a saturated host, up to 1,100 typists a second dialled other sites without need.
- **Taking a pre-vote as a report of silence.** It gained nothing.
