# Compacting Yjs documents in the gateway

## Problem

An unmodified `y-websocket` client sends one update per keystroke and never writes a snapshot. The
`seph-blog1` trace leaves 137,154 edits and 4,053 KB, which a new client needs 1.4 s to apply. Yjs itself
encodes the same document in 338 KB. The target was twice that size, and 200 ms to `synced`.

## Who builds the snapshot

| Option | Result |
|---|---|
| Ask a client, by sending an empty state vector | Not built. It needs no merge code, but the gateway can check only which IDs the answer has, not their content. One faulty client could replace every acknowledged edit, and each compaction is a full upload over a user's link. |
| Run Yjs in an embedded JavaScript engine | Not built. It adds an interpreter to every node, with a heap that is hard to bound per document. |
| Implement the whole CRDT in Go | Not built. The gateway never needs the order of elements, and ordering is the part in which an error changes text. |
| Merge sets of IDs, without ordering | Chosen. |

A document is a grow-only set of elements and a grow-only set of deleted IDs. Three rewrites of that
form need no order: joining consecutive structs, reducing deleted content to tombstones, and reducing
everything inside a deleted type to ranges without origins ("orphans").

## What each rewrite gains

Each Go row disables one rewrite. `shapes` is a generated whiteboard: 2,000 nested maps, each updated 20
times, 90% of them then deleted. Times are the best of three `Y.applyUpdate` runs on a busy machine.

| Encoding | `seph-blog1` | Load | `shapes` | Load |
|---|---|---|---|---|
| Raw updates | 4,053 KB | 1,378 ms | 1,841 KB | 498 ms |
| `Y.mergeUpdates` | 2,515 KB | 876 ms | 989 KB | 281 ms |
| Re-encoded by a `Y.Doc` | 338 KB | 50 ms | 117 KB | 30 ms |
| Go, without joining | 2,374 KB | 546 ms | 257 KB | 69 ms |
| Go, without tombstones | 358 KB | 63 ms | 132 KB | 27 ms |
| Go, without orphans | 288 KB | 39 ms | 829 KB | 135 ms |
| Go, all three | 288 KB | 46 ms | 117 KB | 14 ms |

For text, joining matters far more than discarding deleted content: a keystroke is one byte of text and
about 17 of origins. The text traces alone would have hidden the need for orphans.

The result is smaller than that of Yjs, which joins two structs only if nothing lies between them in the
document. An encoding does not need that condition. The second struct depends only on the first and on
their common right origin, so integrating both at once is a valid causal order, and the insertion between
them splits the struct again in the client.

## Why no edit is lost

- A compaction reads the stored snapshot and edits, in order. The owner refuses its result if the stored snapshot or
  the `gc: false` flag has changed since, so gateways need no election. The first design took the room's state for a function
  of the edits up to `seq`. That was wrong: an application can replace a snapshot with more content, and no subscriber hears of it.
- The encoded snapshot is parsed again, and its inserted and deleted IDs must equal the state's.
- A struct after a gap, or with a missing origin, is retained. The state vector ends at the gap.
- An edit that is not a Yjs update is refused once a document is known to be a Yjs document. Earlier ones go into a root
  map of the snapshot. Stopping at such an edit, as the first design did, let one stray request fill the document. Hiding it in bytes after
  the update would make it unreadable, and converting v2 updates would show them to y-websocket clients but not to released providers.
- An application's snapshot of a Yjs document is compared with the edits that it replaces, and what it adds is appended.

Deleted text cannot be filtered from opaque reads, so it is compacted away when a node's last writer leaves. That costs one
read of the document for each such departure. If that node crashes, [the next reader's node](editor-check.md#options) compacts instead.

A current subscriber is not told of snapshots, so each of a document's gateways would compact it in turn.
They wait a random 0.5 to 1 s and ask the owner for the stored size first.

Every reconnect uploads the client's whole delete set, 13.5 KB for `seph-blog1`. Twenty of them would nearly
double the document, so deleted ranges are subtracted like structs.

## What the tests found

- Out of order, a differential seed gave U+FFFD where the reference had an emoji. The merge was right: a
  Yjs client can divide a surrogate pair without creating an update, so two updates can disagree about
  one ID. Plain Yjs gives both results too, depending on the order.
- Another seed was 6% larger than in Yjs. Which of two concurrent map values has lost depends on their
  order, so the gateway keeps both until a client reports the deletion in its next sync step 2. After that
  report, none of 1,000 seeds is larger than in Yjs.
- Forty concurrent malformed 16 MB updates of two-byte structs took a node to 1,026 MB and 6.1 s to refuse,
  although only two were decoded at a time and each stopped at a million structs. The cost was the garbage
  of growing slices. Checking each list's count first and allocating once gave 445 MB and 0.9 s.
- A trigger on stored bytes alone left a 60 MB document uncompacted after a tiny edit had deleted all of
  it. Deleted elements now count toward the trigger.
- A client that reconnected to a new room stayed invisible for 15 s, because it reuses its awareness clock.
  The gateway now sends it its own removal, which makes it increment the clock.
