# Opening a document whose owner is far away

## Problem

The goal for an open with the owner anywhere is 190 ms at the median and 450 ms at p99. Logs of the routers on 33 sites showed where
the time went. The median RTT to the owner was 163 ms, the lookup before it took 26 ms (150 at p99), and the election and the
confirmation 24 ms. About one lookup in eight had to cross the overlay, because the router lacked the home shard's record.

Method: 30 edge sites of 2 or 3 nodes on 5 cores, with the emulated disk, 750 edits/s and no fault. 400 documents of 1 to 100 KB are
opened away from where they were created, and 150 editors travel over 6,000 km.

## Options

| option | outcome |
|---|---|
| Every node fetches all the shard records of its range at its start | Not built, because most of that traffic would serve no request. |
| A routed lookup also returns the records of up to 16 adjacent shards | Built. The mean of `lookup_hops` fell from 0.15 to 0.009. The open went from 228/520 to 226/496 ms (p50/p99), together with [relayed moves](one-copy-moves.md). |
| The home shard forwards the read, and returns the answer | Not built. The answer would take the detour too, and the owner could neither subscribe the site nor stream to it. |
| Three voters of the home shard pass the read on, and the owner answers the router directly | Built. Together with owners that resume their term, the open took 208/444 and 210/446 ms, and 199/600 with another seed. The two were not measured apart. |
| Padding that opens TCP's window on idle links | Not built. It needs about 150 KB for each link. |

The router still sends its ordinary attempt, so the early read needs no retries or failure detection of its own. Without a common ID the
owner would serve up to four copies, and stream the content for each. The router's offer to own the document now arrives after the read that
starts the move, so a move that already waits for its reservation takes the offer too.

## What remains

At the router, the median open now takes 189 to 191 ms at a median RTT of 162 to 163. The client's connection adds about 20 ms.

With 6,000 edits/s and a paused site on three 8-core VMs, the open went from 306/1,656 to 254/1,014 ms. Those hosts were short of CPU, with a
median excess of 13 to 14 ms for an ack, and each build ran once.

From the router's first request to the new owner's first commit, a move over a median RTT of 172 to 184 ms took 686 and 702 ms for a
client with a route token, and 734 and 749 ms without one. That is two RTTs, the registration at the home shard, and five commits among
nearby sites. Registering the learners before their configuration is committed would save one of those, but changes a rule of I9, and was
neither modelled nor built.
