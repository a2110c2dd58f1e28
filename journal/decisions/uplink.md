# One order of priority for the uplink

## Problem

A link had a control and a bulk connection, and each was first in, first out. That failed in two ways. A document's Raft messages
followed its pages onto the bulk connection, behind up to 21 MB. And separate connections share the queue at the site's router, so
pages for one peer delayed the commits with another: behind 50 Mbit/s, a typist's p99 rose from under 10 ms to 118 or 168 ms.

## Options

- **A configured rate.** Nodes share a site's uplink, and operators rarely know what is left of it. The default would be wrong.
- **BBR alone.** It did not help in the measurement below, where five connections share the queue.
- **A window for the whole node.** The right size depends on the mix of RTTs, and the receiver's acknowledgements arrive up to 300 ms
  after the queue has formed. Not built.
- **Fragments that the link paces itself.** The event loop would have to wake for each 16 KiB, and decode large messages. Not built.
- **Chosen: a rate for the whole node, measured by the RTTs to the two nearest sites.** Whole messages leave a weighted fair queue at that rate,
  and `SO_MAX_PACING_RATE` spreads each over time. A lower rate also applies to the bytes that a socket already holds.

The rate starts unlimited and outlives a transfer, so a 2 MB document on a free uplink still takes one round trip. The price is
that the first burst fills the queue once.

## Steps

The simulator's uplink has a buffer of 200 ms, and loses 3% of the frames above 50 ms. One node sends to four peers 165 ms away, and
calls one 8 ms away (`TestTransfersLeaveNoQueueAtTheUplink`). The table has the p99 of those calls in ms, from one seed.

| version | 10 Mbit/s | 50 | 200 |
|---|---|---|---|
| The rate falls with the delay, and each socket is paced at it | 618 | 616 | 21 |
| And a pause above 40 ms, after which backlogged sockets share the rate | 606 | 18 | 20 |
| And the delivery rate is measured over each frame's flight, not in fixed periods | 20 | 18 | 20 |
| That version without the pause | 618 | about 600 | 20 |
| That version without socket pacing | over 500 | over 500 | over 500 |

The first version failed because sockets held megabytes from the unlimited start, and each drained at the whole rate. The standing queue
then became the baseline RTT. Fixed periods measured 31 Mbit/s on a 10 Mbit/s uplink, when a retransmission released many
acknowledgements together.

`bivane-bench simulate overload --load downloads` found three more faults:

- The meter did not run on a busy node, whose RTTs are noisy. Downloads make a node busy, so the rate was never limited. It now
  subtracts its own lateness and the delay that the reference reports.
- A pause of fixed length ended while the references' probes were still being retransmitted, and the rate stayed ten times too high for
  6 s. One seed had 201 failovers. A pause now lasts until a probe finds the queue empty, and that seed had none.
- With references 28 ms away the rate oscillated between 25 and 70 Mbit/s. The increase and the decrease now scale with that RTT.

## Result

Six real nodes over kernel TCP, one of them behind a 50 Mbit/s token bucket with a 1 MB queue, and no added delay. Five sites each read
twelve documents of 2 MB from it. One run each, before those last three fixes:

| | typist's p50, p99 and maximum before, ms | after | Mbit/s before | after |
|---|---|---|---|---|
| CUBIC | 54, 118, 135 | 4, 17, 34 | 49.6 | 44.6 |
| BBR | 77, 168, 175 | 4, 13, 27 | 49.8 | 46.2 |

The cost is about a tenth of the uplink. In the simulated downloads, on uplinks of 8 to 34 Mbit/s that up to 2,000 edits a second
also use, the typist's latency over a 20 s overload was still 32 to 446 ms in eight seeds, without a failover.

Followers that caught up in frames of 512 KiB kept a queue of up to 30 ms. A frame counted whole when it was acknowledged, which doubled the
measured delivery rate, and the rate never fell below half of that. A sample is now limited to the rate itself. After the simulated
pastes, the typist's latency is at most 3 ms in 24 seeds, against up to 29 ms.

With three readers 165 ms away (`bivane-bench tcp downloads`), the p99 was 38 and 46 ms before that fix, and 32 to 46 ms in four runs at 36 to 40 Mbit/s
after it. Three ways to share the rate among sockets that had fallen behind gave 30 to 46 ms and less throughput, so none was kept.
