# Idle connections and large rooms

A comparison with Hocuspocus showed two costs in the gateway. An idle y-websocket connection took 27 KiB, and cursors in a room of
200 clients had a p99 of 455 ms. [Performance](../../docs/performance.md#yjs) has the current figures.

## What changed

- An idle WebSocket has no goroutine and no buffer. One epoll set reports input, and a task queue runs the readers.
- Rooms and appenders run only while they have work. A node with 9,000 idle connections has 30 goroutines.
- A room merges the awareness states of a batch into one message. It holds a cursor for up to 30 ms, to send it with its edit.
- A room of 32 or more clients waits 30 µs for each of them between batches, and at most 6 ms.
- A client gets a keepalive only after 20 s without another message.

## What did not help

- Batch intervals of 3 and 9 ms, and a longer time slice for the flusher, gave the same p99 in the room of 200.
- A collection forced at twice the live heap lowered the memory of 5,000 documents from 850 to 710 MiB. Their p99 was 59 and 60 ms,
  against 28 and 88 ms without it.

## What remains

- An idle connection has about 5.3 KB of live objects. `GOGC=200` triples that.
- Text in a large room waits for its commit and then for the next batch. Hocuspocus sends it before it is stored.
- The gateway takes about a third of the owner's CPU time for a keystroke, and the followers add 170 to 250 µs.
- At 3,000 keystrokes a second in 5,000 documents, the p99 fell from over 260 ms to 20, 35 and 86 ms on three virtual machines.
  In the two slower runs, the generator itself was 6 ms late. Collections on the owner's single core are the suspected cause of the rest.
- `large-audience` has not improved. In single runs on 20 cores of a busy machine, its delivery p99 was 31 ms above the path, against
  26 ms for a build without admission control. With 2 processors a node it was 48 against 45 ms.
- While 6,000 clients redial a one-core node over TLS, its Yjs clients stay connected, but their delivery p99 is 305 ms.

## TLS buffers

With 6,000 idle native connections over TLS and no sessions, a heap profile had 8.7 KB for each. Of that, 3.6 KB were the two input buffers of `tls.Conn`, which the handshake sizes and a paste enlarges.
An idle connection now returns one to a pool and drops the other, which leaves 5.5 KB: 1.8 for the two ciphers, 0.9 for `tls.Conn`, 1.5 for the gateway, and about 0.4 of unrelated work during the run.

`crypto/tls` has no method for this, so the fields are found by reflection at the start, which fails with a Go version that lacks them. A record layer of our own, or kernel TLS, would save the ciphers too,
but needs the session's keys and reimplements key updates.
