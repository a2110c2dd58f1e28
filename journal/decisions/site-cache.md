# A cache of committed content at each site

## Problem

Every reader pulled its own copy of a document from the owner, in pages of 1 MiB and with a snapshot of up to 128 MiB in one frame.
The test case is a document of 20,000 edits and 2 MB, with 40 editors, which people at 23 sites open 15 times a second. No node
used more than half a core, but its ack p99 was 27 to 36 s and that of its neighbours 600 to 770 ms: the replies filled the owner's
200 Mbit/s, and the document's Raft messages queued behind them.

## Options

| question | chosen | not built, and why |
|---|---|---|
| What makes a cached read linearizable | A confirmation that names the content. The cache is keyed by history, snapshot index and seq, so it needs no invalidation. | Leases depend on clocks (I1). Invalidation by pushes works only at subscribed sites, and a push can be lost. |
| How readers share a confirmation | Those that arrived since the last one was sent, at intervals of 1/32 of the oldest one's age. 400 reads in 200 ms sent 101. | With one in flight at a time, a read takes up to two round trips. |
| How content travels | The sender pushes chunks behind its response. | Pulling by range needs a second round trip, because the size is unknown before the first. One large response cannot resume, and needs a notice that suspends its timeout. |
| What the cache holds | Decoded edits, which readers and the gateway's encoders share by pointer. They cost about 160 bytes each beyond their data. | Encoded runs are smaller, but the gateways need decoded edits. |
| The owner | It uses its own cache, so it reads the log once for all sites, and can finish a snapshot that has been replaced. | Streaming from the log would fail at each new snapshot. |
| A client's next page | It is confirmed like the first, and pages grew to 4 MiB and 65,536 edits. | Without a confirmation it could be served after a deletion. With the old size, the test case needs seven round trips. |

## Results

The first column is the number of reads a second. Times are p99 in ms, with one value for each run.

| reads/s | machine | ack | read | neighbours' excess |
|---|---|---|---|---|
| 0.1 | 8-core VM | 125 | | 7.4 |
| 15 | 8-core VM | 129 | 620 | 7.0 |
| 15 | 6 cores that other jobs disturbed | 133 | 582 | 18.9, and 15.0 without reads |
| 15 | 6 cores, emulated disk | 128 | 612 | 7.2 |
| 300 | 12 cores, emulated disk | 128, 127 | 415, 327 | 8.7, 7.9 |
| 300 | 8-core VM | 342, 446 | 556, 1,596 | 87, 85 |

At 300 reads/s the readers receive about 700 MB/s. They and the 46 nodes saturated the VM, whose median sync rose from 0.4 to
between 2.4 and 4 ms. The busiest node used a third of a core.

Beside a viewer that opens a million edits, another document's median ack fell from 51 to 4 ms. Beside 1,000 simultaneous viewers
of 600 KB, its longest ack fell from 1.8 s to 26 ms. These figures include the gateway's shared encodings.
The cache without them had the third row above, and 8 ms beside the million edits.

## What failed

- **Small reads cost twice as much.** A node answered 21,600 to 23,700 reads of tiny documents a second before, and 11,500 to 12,000
  with the first cache. Passing a complete page below 4 KiB straight to its only reader gave 15,200 to 18,200, against 20,800 to 22,000
  in alternation. Skipping the gateway's confirmation at the routing node then gave 17,500 to 21,500, against 19,800 to 21,900.
- **A convoy.** A request for missing content ended at the seq of its first reader's confirmation. Once a site was more than one
  response behind, each round trip served only that confirmation's readers, and reads there took up to 19 s. It appeared at
  120 reads/s and not at 15. The request now covers all waiting readers.
- **Relayed reads collapsed in the simulator.** Each got its own 512 KiB, outside any flow control, so 141 MB were sent where 10 were
  needed. Only the request that has the transfer now gets that much, and only while the link's queue has room.
- **One event for each chunk starves a long read** when new reads queue, because every chunk waits behind all of them. A task now
  queues more events the longer they wait. With 200 ms of other reads queued, 4 MB take 1.3 s in the simulator.
- **The bench collapsed before the fabric did.** One generator with two processors decoded and checked 7 million edits a second,
  and lagged by 62 s while the nodes used under 5% of a core. Such a document now has its own generator. `GOGC=800` ran that out of
  memory, and a fixed memory limit made it collect continuously after the first burst. A ballast of 256 MiB does neither.

## Left open

- While a document grows by more than 12 KiB in each round trip, a read at a site that does not subscribe takes up to three round trips.
