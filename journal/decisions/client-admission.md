# Admitting the work of clients

## Problem

The gateway had eight node-wide limits on memory, none of which knew of the others, and no limit on CPU time. On one core, 1,000 viewers of a
600 KB document took 2.5 GB and delayed a typist by 4 s. Ten times the capacity in edits delayed the typist by 16 s, and in creations
by 56 s. A first prototype had shown that a node which stops reading its sockets collapses, because clients take silence for failure.

Unless noted, each figure is one run of `bivane-bench overload` with one processor for the node and 15 s of overload. The machines were
shared, and a capacity varied by about 15% between runs. "Released" clients are the Go library of the first release, which ignores `Busy`.

## The loop's queue is not enough

We first expected that classes in the event loop, and refusals once a class waits a second, would do. They did for 1,000 editors: the
typist's worst ack fell from 16 to 1.6 s, and goodput rose from 46,000 to 139,000 edits/s. Four other cases each needed a rule.

**Goroutines.** Go runs them in order of arrival, and polls the network only when a processor is idle. A thousand that write pages therefore
delay an edit whatever the loop does. Long work now borrows slices of 250 µs from the loop's queue (`Lend`, `capacity.Worker`). Running
it on the loop was rejected without building it, because it would use one core. Together with the site cache and shared encodings
(`pagememo`), 1,000 native viewers took 91 MB, and the typist's p99 was 24 ms against 17 without them. We did not measure these three apart.

**Starting is cheap.** The event that starts a creation takes about 3 µs of its 300. The loop so started tens of thousands, which all timed out:
goodput was 6 of 3,071 a second. `PaceStart` starts 128 requests for each delay of the class Control, which gave 1,586. A window of unfinished
requests was rejected, because requests that wait for a partition would fill it. With 48 instead of 128, a typist's median beside
creations halved, but so did the goodput of released readers.

**Handshakes.** At first each got a loan at once, ahead of queued reads. The simulator then spent all its CPU time on handshakes that their
clients had abandoned. A handshake is now admitted like an open, waits behind earlier reads, and expires after 2 s. Pacing `accept` by the
delay of reads was wrong too. With 8,000 y-websocket clients, the slowest open took 29 s, probably because the kernel's queue overflowed,
and goodput was 35% of capacity. Paced by the delay of Control, that was 6.7 s and 89%.

**Readers.** With 10,000 released clients, one round of their readers takes about a second, and each step of a commit waited for one. Readers now
queue before their system call while commits wait, and get half of the processor.

| 10,000 released editors | edits/s | ack p99 | slowest `/readyz` or `/metrics` |
|---|---|---|---|
| readers run at once | 111,000 | 15.6 s | 3.6 s |
| readers queue | 88,000 | 3.5 s | 0.8 s |

One queue was wrong: beside 10,000 viewers, the typist waited in it for up to 11 s. A connection now queues in the class of its last request,
which gave 136 ms.

**Accepting.** `storm-collapse` needs as few as 50 accepts a second, but that pace kept some of 10,000 HTTP connections waiting for 42 s. We first
slowed only the connections that replace closed ones. That gave 4 and 12 s for HTTP reads and edits, but the storm then had 1,838 and 1,188 late
documents, against 349 and 37, in alternating runs. The slow pace now applies while the last new connection was a WebSocket, which gave 3.3 and 2.7 s.

## Refusals cost CPU time

A refusal takes a read and a write, about a quarter of the cost of a small read. With 100,000 released requests that kept retrying, goodput
was 48% of capacity for opens and 54% for reads. Reading such a connection every 150 ms, and writing its refusals together, gave 79% for both.
Longer retry hints were not built: the node would idle at the end of the backlog.

HTTP and y-websocket clients may retry at once, so their refusal waits for 2 s, in which it often becomes an admission.

A released client pings 100 ms after each byte. It waits longer if its RTT varies, so a busy node delays pongs by 0, 100 and 200 ms in turn.
In a model of that client, this cuts 500 pings a minute to under 100. We have not measured it alone on a node.

## Memory

All of the gateway's budgets are now reservations in the node's. Two limits remain. A connection has 32 MiB of unfinished work, so that one client
cannot take everything. Two large Yjs inputs are decoded at a time, because their decoded size is known only afterwards.

A holder must leave 16 times its size free, up to 128 MiB, which replaces the separate budgets for small and large things. That was not enough
twice. 600 slow uploads took the minimum of the class Edit, and a typist was refused for 4 s; uploads now use only a part of it. And a
128 MB Yjs document loaded, but its transfer was refused each time; a room's first transfer now needs no room.

With 600 clients that read nothing of 200 documents of 8 MB, by each interface in turn, the node peaked at 1,001 MiB.

A blocked writer held 128 KiB of buffers, and now holds 16 KiB, or twice that with TLS. Letting TLS itself block was built and removed: a client's
key update could then have blocked the event loop.

## Yjs

Compacting 49 MB grew three slices by `append`, and the scheduler cannot interrupt a copy. The encoder now collects references, copies once, and
yields every 64 KiB. The typist's worst ack fell from 328 to 85 ms. Later builds, which had other changes too, gave 21 and 70 ms.

Each member of a crowd encoded its own parts of a transfer. Sharing them failed at first, because a part's size follows the measured rate of its
link. Sizes are now rounded down to a power of two: with 10,000 clients, the peak fell from 947 to 417 MB and the typist's p99 from 250 to 27 ms.

## What remains

Creations slow down as the store grows, also without overload. A third of their CPU time is then point reads of the store, and each new document
stays in memory for 20 s, so the collector runs near its limit. On one processor, a crowd of 10,000 still adds 20 to 60 ms to a typist's p99. We suspect
the collector, because a second processor reduces that to 2 to 6 ms, but have not traced it.
