# Hocuspocus providers and broadcasts

## Problem

An editor team had `@hocuspocus/provider` in production, and would not change its clients. That provider shows "saved" from a counter, so the counter had to mean
stored in two failure domains. A model read the source of versions 2.15.3, 3.4.4 and 4.11.0 and of the server 4.11.0, and wrote this.

## Sharing the rooms

| Option | Why not, or why |
|---|---|
| A second gateway on native sessions | It would repeat the room's ordering of offline edits, its overflow handling and its durable queue. Not built. |
| One internal y-websocket connection for each document | That protocol has no acks. Not built. |
| **A `Transport` interface below the room's connection** | Chosen. The room reports two positions, accepted and stored, and the channel turns them into acks. |

A provider never opens a document again unless its socket reconnects. So a retryable failure closes the whole socket, and a terminal one ends one document.

The first version opened each document on the socket's reader. Residency then added a request to the owner before each open, which would have made the opens of one socket serial, and let one
unavailable document close the socket. Each channel now joins its room on its own goroutine, with a backlog of 2 MiB for each socket. In one run from Boston, 100 new European documents on one socket were saved after 0.6 s, and 2,000 after 3.8 s.

## The counter

The provider sets its counter to 1 when it connects. It then sends the updates that it has queued offline, which that counter does not include. The real server acknowledges them too, so
the counter reaches 0 early. With that rule, all three tests of queued edits failed for version 4.

| Option | Result |
|---|---|
| Acknowledge every update | A surplus ack confirms a later edit that is still in flight. In version 2 the counter would stay negative. |
| Send the surplus acks in a pause | A keystroke can still cross them. Not built. |
| Reconnect at once when an update is ambiguous | A busy socket with many documents might never settle. Not built. |
| **Classify updates, and reconnect in a pause if one was ambiguous** | Chosen. An insertion below the state vector of the sync step 1 was queued. Only a deletion is ambiguous, and it gets no ack. |

The provider replays its queue on the socket's first message. Making that a sync step 1 ends the replay exactly at the first sync step 2.

A random run had 48 providers of the three versions on 6 sockets for 60 s, with resets, moves, pauses and kills, on nodes with the race detector. At 1,721 moments with a counter of 0, a read had all of that
provider's insertions. Of 66 closes, 4 were such reconnects. Every counter ended at 0, and all documents converged.

`forceSync` resets the counter while acks are in flight, which no server can repair.

## Other findings

- `synced` comes with the server's sync step 2, before the client's offline edits are stored. The content therefore travels as an ordinary update, and an empty step 2 follows the commit.
- Version 4 does not announce an awareness change that a message has caused, so the room's request for a renewal had no effect. A query for awareness now follows it.
- `@y/websocket` 4 takes the echo of its update for an ack, and no handshake names the version. Every y-websocket author now gets an echo of up to 1 MiB. An echo that has only IDs was rejected without a trial: it could
  replace content that is pending at the client. It costs one more message for each edit. With 2,000 solo editors at 3,000 edits/s on four cores of a busy machine, three alternating pairs took 505, 518 and 451 µs of node CPU an edit without it, and 476, 525 and 547 µs with it. The noise exceeds the difference.
- Behind nginx, a provider's handshake can reach a paused node. Without a timeout the library's WebSocket class had not synced after 20 s in two of three runs in Chromium.

## Broadcasts

Presence merges states, and so drops all but the last message. An edit would be stored. A broadcast is therefore its own message, which floods the tree of feeds once and leaves no state.
Retrying across a change of the tree would need sequence numbers and a buffer at each feed, and a reconnecting client would still miss messages.

"Once" was wrong at first. In an audit, 4 of about 5,000 broadcasts returned to their senders, and one reached a session twice. By reading, a feed changes its upstream while a broadcast is on its way. Scripts with moves and with a paused router
did not reproduce that, so the test repeats a relay itself. Each session therefore numbers its broadcasts, and each feed remembers the highest number of each sender for 5 to 10 minutes (`TestBroadcastThatReachesAFeedAgainIsNotRepeated`).

## Installing from git

npm installs only the root of a repository, and runs only its `prepare` script, although its manual also names `prepack`. The root manifest therefore repeats the library's exports and dependencies,
which a test compares, and `npm ci` builds the library. An installation took 31 s. Committing the build was rejected, because every change would conflict in it.
