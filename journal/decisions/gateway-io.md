# The gateway's I/O

## Problem

A node has one event loop, and up to 100,000 mostly idle connections. The loop may never wait for a client, and no
client may make the node's memory grow without bound.

## Choices

The alternatives in this table were reasoned about and not built.

| Choice | Alternative | Why |
|---|---|---|
| gobwas/ws on the raw socket | coder/websocket | The gateway owns the buffers, so an idle connection has no write buffer |
| A writer goroutine only for large output or a full socket | One for each connection | It halves the stacks |
| A backlog below TLS takes what the socket refuses | A write deadline of zero | TLS cannot resume a partial write |
| Writes start when the loop's turn ends | Start at each send | The writer could wake between an ack and its delivery, and write twice |
| Frames are parsed one message at a time | Read whole frames | The size limit is then for a message, and a client may batch freely |
| An upload reserves its whole size after its first 64 KiB | Reserve as it grows | Partial reservations can deadlock |
| A congested client's subscriptions pause and later catch up from storage | Close at a queue limit | Opening a large document would look like a slow consumer |

## Measurements

With 8,000 connections of one session each, the node used 11 KB of heap and stack for each, and one goroutine.

`BenchmarkAppend` runs the Go client, the gateway and the in-memory service together on one core. An edit with its ack and
delivery cost 14 to 16 µs with 1,000 sessions and 36 to 44 µs with one, on a busy machine. That is 38 to 45 allocations
over the three parts; they have not been profiled separately.

## Catch-up without a quorum round

Opening a million edits takes 245 pages, and each was a linearizable read. Only the first has to be. Committed edits never
change, so the owner now serves the others directly. Alternating runs on a busy machine took 6.8, 5.4 and 6.7 s before, and
1.5, 3.2 and 3.4 s after.

A plain read is linearizable by contract, so HTTP, `ReadAll` and the CLI kept paying the round. They now pass the first page's seq as
`known_seq`, and an owner that has reached it answers directly. A mere flag would let a deposed owner end a read early. The split also
remembers where the last page ended, because the binary search was half of a page's CPU. HTTP went from 3.6 s to 1.0 to 1.3 s and the
CLI from 4.7 s to 1.3 to 1.7 s, but the first figures are single runs on a busy machine, where WebSocket took 1.0 s and not 0.6 to 0.7.
Larger pages were rejected, because a page blocks other documents' edits.

## Which node a client uses

Only one node of a site routes a document, and a client on any other costs a hop for each edit and delivery. A client that started from a
seed URL stayed there, and the bench's shared connections went to random nodes. Both libraries now move to the node of the document
that they edit, and the bench shares a connection only among users who would pick the same node.

42 nodes, 6 a site, 2,000 edits/s, on 12 cores of a busy machine; µs of node CPU an edit in alternating runs:

| variant | CPU |
|---|---|
| the product | 1,568, 1,526, 1,703 |
| clients on random nodes | 2,044, 1,906, 2,076 |
| a writer goroutine for each write | 1,591, 1,442, 1,694 |

So writing from the event loop gains nothing measurable on an ordinary edit, where we had expected it to: the cost is the system call and
the wake-up, not the goroutine. It stays for [large audiences](fan-out.md). Saturated, the gateway takes 3.4 µs an edit.

## Checking a snapshot

A PUT must learn whether the document is a Yjs document, and read the stored snapshot, of up to 128 MiB, to do so. A prefix cannot
decide it, because arbitrary bytes often look like a truncated update. The gateway now marks a snapshot that is not Yjs when it writes it,
and the next check skips it. A Yjs snapshot is still read, because the new one is compared with it.

## Erasure

The first end-to-end test of deletion searched every data directory for the content. The three replicas had erased it. The
three nodes that the document had moved away from still had it in their write-ahead logs after two minutes.

Erasing at each move would flush the store each time. The first fix passed the deletion backward through former owners and
their peers, and missed a follower that had been replaced alone. The list of former holders is now part of the replicated values.

## File descriptors

`max_connections` counted only WebSockets, and ignored `RLIMIT_NOFILE`. With 36,000 clients and a limit of 20,000, a store
could not open a file, its node exited, and its clients did the same to the next: four of six nodes ended.

| Option | Result |
|---|---|
| Retry the store's `open` | Not built: the listeners compete for each descriptor that becomes free, and acks wait meanwhile |
| Stop accepting at a limit, as `netutil.LimitListener` does | Not built: a client waits in the accept queue and does not fail over |
| Give the store, the peers and each port a share, and close what exceeds it | Chosen |

The test gives a node 512 descriptors and opens 512 idle connections to each of its ports. Before, the node exited during the
next ten 4 MiB edits; now it acknowledges them. The price is that a limit of 20,000 admits 9,739 WebSockets. The first version
broke `bivane backup` at a limit of 1,024, where the admin port has 88 connections. The bulk commands now ask for that number.

With 35,745 clients near two of six one-node sites, no node ended: the refused clients used the other sites, and all 2,077 edits
were acknowledged (one run, emulated disks).

## Readers of a large snapshot

The node's 1 GiB limit on unwritten output applied only to connections that were already congested, and not to HTTP. So each
new reader could hold a copy of a snapshot. Now pages above 8 MiB need room under that limit, and HTTP has one of its own.
Smaller pages are exempt, because one 4 MiB edit to a large audience is counted for each viewer but held once.

Peak resident memory of the entry node, with 180 clients that request a 50 MB snapshot over 9 s and read nothing (one run each):

| Clients | Before | After |
|---|---|---|
| HTTP at the owner | 5,047 MB | 1,732 MB; 21 served |
| HTTP at another site | 1,703 MB | 702 MB; 21 served |
| WebSocket at another site | 9,131 MB | 3,578 MB; 22 served |

A refused WebSocket page is still fetched and encoded first, and the collector lets the heap reach three times its live size.

A hundred Go clients that opened that document together all had it after 16 s and 100 reconnects. One client with 30 sessions of it
was not finished after 40 s: its connection exceeded 512 MiB and was closed with the queue unwritten, 20 times. With the queue written first, it takes 3.1 s.
