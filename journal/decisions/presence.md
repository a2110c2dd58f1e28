# Presence

## Problem

Cursors must be right after moves, failovers and disconnects, cost nothing when idle, and cross the WAN once for each site.
The hard case is a client that changes site: its removal at the old site can arrive after its state from the new one.

## Options

Only the last was built.

| Option | Problem |
|---|---|
| Periodic refresh with expiry | Idle traffic grows with the open documents, and a leaver lingers |
| One entry for each client, with a version | Versions must survive reconnects, and removals need tombstones |
| One entry for each client and edge of the fan-out tree | A client may have two entries for a moment |

Each feed tells each neighbour the last state that it has from any other edge. An edge's entries end with its subscription. The order
of a removal and an arrival then does not matter. Updates carry the version that they follow, and a mismatch asks for the whole state.

A new owner starts empty, so its first answer would remove every cursor until the other sites attach. States from a former upstream
therefore stay for 3.5 s. With the first value, 2 s, the audit saw cursors vanish for 190 ms in a move from Paris to Sydney. In the simulated tests a move causes no removal, and a site crash removes only that site's clients.

## Rate

A fixed delay at each of up to five feeds would add up. So a feed sends a change at once and merges those that follow for 20 ms, or for as long
as the last flush takes at 32 MB/s. In the test, 1,000 changes in a second reach an observer as at most 52.

## Crowds

3,000 viewers that each set 40 bytes took 930 MiB and caused up to 65 false failovers. One flush built every session's copy of every change, in one turn.
The total is quadratic by nature: 10,000 sessions are due 7.5 GB.

| Option | Result |
|---|---|
| Show each session at most some hundred states | Not built. It narrows the promise, and no rule picks the right ones |
| Share one encoding between sessions | Not built. Memory is linear only while all read equally fast, and the turn stays long |
| One log of latest states, with a cursor for each recipient (`serving/broadcast`) | Chosen, for native sessions and y-websocket rooms alike |

The log delivers 128 KiB in one event, at 32 MiB/s, and skips a connection whose earlier output waits.

10,000 connections set their state at once, at a node with two cores, and their document got an edit each second. The table has the ack p99 of ten other documents
in the first 2 s, which was 10 to 16 ms without the crowd. Each cell is one run on a shared machine, and each row adds to the one above.

| Change | Native | y-websocket |
|---|---|---|
| The log | 175 ms | 271 ms |
| A burst of readable sockets queues behind typists at once, and not only when the delay has risen | 101 ms | 146 to 415 ms |
| An edge with nothing to send no longer lists the whole table in each flush; a session without edits sets its presence and closes in the class Read | 35 ms | 56 ms |

The peak memory was 217 and 256 MiB, and no run had a failover. We first blamed the socket readers for all of the delay, and tried two dispatchers before a profile
showed the listing, which took half of the node's CPU time. When the 10,000 y-websocket writers leave together, the p99 is still 170 ms.

`bivane-bench overload presence --clients 10000` repeats the burst, with `--interface yjs` for y-websocket.
With one processor, the typist's p99 over 10 s was 15 and 17 ms beside native viewers, against 14 and 11 without them. y-websocket clients echo every state, and took 0.93 cores with a p99 of 44 ms.
A room's rate now falls with the node's delay, which gave 0.44 and 0.73 cores, and 33 and 36 ms. That still misses the goal of 10 ms above normal.

A timeline of the typist's slow acks, with the node pinned to one core, put nearly all of them in the 0.8 s in which the 10,000 states arrive, and in one garbage collection of 0.2 s after it.
Applying 128 changes at a time with a yield between them, and slices of 64 KiB at least 1 ms apart, gave a p99 of 26, 35 and 35 ms against 35, 35 and 41, with 11 to 14 when idle. That was not kept.
The collection alone delays about 1% of the acks by 20 ms on one processor, so the goal needs fewer allocations for each state, or a second processor.

An execution trace of the burst, with each goroutine's runs above 3 ms, showed two more causes:

| cause | change |
|---|---|
| A goroutine's time slice lasted as long as its last yield. The flusher and the dispatcher of readers each measured the other's slice, so both grew to 4 to 11 ms, and each hop of an ack waited for them | Other slices do not count toward a yield |
| Entries that a reader skips cost nothing in a slice. After a crowd's removal, one slice scanned for 17 to 20 ms | Each counts as one byte |

That removal was a fault of the bench. A node asks a client for a higher clock by removing its own state, and the bench's clients echoed the removal instead of announcing again. They now do as y-websocket does.

With that bench and the second change, the typist's p99 beside 10,000 y-websocket viewers was 35, 27, 19 and 19 ms. With the first change too, it was 22, 16, 18 and 28 ms. An idle node had 10 to 18 ms, and 18 in that last run.
The runs alternated on a shared machine, with one processor. So the goal of 10 ms is about met, with no margin. In two pairs, the throughput of y-websocket edits with 100 subscribers each differed by less than the runs of one build.
What remains is three collections in the burst, whose worker runs for up to 10 ms at once. Most of the allocations are the growth of the tables that hold the states.
