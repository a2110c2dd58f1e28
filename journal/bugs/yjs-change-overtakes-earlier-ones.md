# A y-websocket change overtook earlier ones

A model acting as an independent tester found this.

## How it showed

A client typed offline, reconnected, replaced a map value and left. The stored map had no value. In a full document, a deletion went ahead
of a waiting paste, and another editor then removed the emptied parent, in which the paste was lost.

## Cause

y-websocket sends updates as soon as its socket is open, but offline edits only in answer to the node's sync step 1. The node stored each update
on arrival. Yjs then applied the deletions of the later change, and kept its insertions pending. For a full document, the node stored deletions
ahead on purpose, because they have no dependency in the encoding. They have one in meaning.

## Fix

A writer's `sequencer` holds updates until the client's sync step 2, and stores both as one edit. A later update whose dependency is
missing, because the client got that from another tab, makes the node send another sync step 1. A full document stores a client's waiting changes only together.

| Option | Result |
|---|---|
| Check only the dependencies in the encoding | Not enough. A deletion that follows an offline paste has none. |
| Discard every update before the sync step 2 | It loses the changes of a client that leaves within a round trip, or while its node is still opening the document. |
| Hold them, and without an answer store them if the client's state vector shows no missing insertion | Chosen. That check runs each second, and when the client leaves. |

A state vector does not show deletions. So a client that leaves before its answer can have a change stored ahead of an offline deletion.
Both are whole then, as if two users had made them. Only discarding that change would prevent it, so `TestChangeIsNotStoredAheadOfAnOfflineDeletion` is expected to fail.

## Cost

The first updates after a reconnect wait one round trip. A program that sends updates without a sync step 1 waits 1 s once. In a full
document, a deletion that does not make room for the client's waiting changes waits with them.

## Tests

`internal/gateway/yjsocket/order_test.go`.
