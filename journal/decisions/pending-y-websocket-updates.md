# One durable queue for unstored y-websocket updates

## The problem

y-websocket has no acks, so a client that leaves relies on its node. In 0.3.0 an update that the node had read and not stored could be held, deferred, overflowed, spilled,
retained, unstored or replayed. Each state had been added for one loss, and five known issues remained. Reading them together showed three causes:

1. Memory was the only durable place until a graceful stop. A crash lost everything, and so did a stop on a full disk.
2. Every check needed the decoded document. That required a queue of reloads, and could not work for a document above the memory budget.
3. Each state had a timeout or an eviction, because it held memory. The appender's give-up after a minute fed none of them.

## The decision

A connection that ends hands what is left to `pending.Queue`, as one immutable entry in the node's store.

- **The handover.** The connection waits up to 200 ms for its room and its acks, writes the entry, and only then answers the client's close frame. Its appender keeps retrying afterwards.
  If that stores everything, the entry is erased unread.
- **The release** reads the document page by page into a `yjs.Outline`, which has the IDs and no content. It subtracts what is stored, and appends what has its dependencies as one edit.
  An entry is never rewritten, so an attempt can be repeated after any interruption.
- **Parking.** After finalization, the rest goes into the document, and then outlives the node.
- **The schedule** is a state machine without I/O. It reads a document's seq after an eighth of the entry's age, at least once a minute, and its content only after a change, at 100 KB/s on average.
- **No timeout and no eviction.** The node refuses new writers instead, below 68 MiB of free disk or from 65,536 entries on.

`Backlog.TakeReady` is the one implementation of the order of a client's updates, for open connections and for entries.

| Option | Result |
|---|---|
| Stop the appender at the close, and leave everything to the queue | Rejected by reasoning. An append in progress may commit after the queue's read, so a slow paste would be stored twice. `TestUpdateWhoseAckIsLateIsStoredOnce` guards it. |
| Write every held update as it arrives | Rejected by reasoning. Each reconnect would cost a sync and an erasure, for updates that their connected client still has. |
| Write at the close without the 200 ms | Not measured. An erasure rewrites the log or forces a flush, and a close within a round trip of the last edit is common for programs. |
| Release through a room, as before | It needs the decoded document, and with it the reload queue. |
| After finalization, send every entry as a parking append, without a read | Rejected by reasoning. Nothing would subtract a local cache of the whole document, or store the updates before the first that waits. |
| Park all held updates of a connection as one | Built, and then restricted. Two tabs that share their changes each wait for the other's first update to store their second, so neither would be released. Such an entry stays queued until its first updates are stored. |
| Queue whatever a full document refuses | A refused client reconnects every 10 s with the same paste, and would add an entry each time. Only the updates of a client that has left by itself are queued. |

A run on separate processes showed a further gap. 200 clients pasted and left as their node became isolated, and the node closed 156 of them first. It discarded what arrived after its own close frame.
It now reads until the client answers that frame, for up to a second. In one run each, 10 of 106 documents were incomplete before that change, and 0 of 100 after it.
Of the clients with a clean close, a SIGKILL at once left 0 of 44 incomplete, against 18 of 99 in 0.3.0.

A wrong guess: two failures in the first 300 seeds of the property test looked like that deadlock of two tabs. They came from the test, which revived a failed store and then crashed it.
The deadlock was found by that guess, and has a test of its own.

## Cost

- The answer to a close frame takes up to 200 ms and a sync longer, if updates are unstored.
- An entry that waits costs one read a minute for as long as it waits. After finalization that concerns only those that a document cannot park.
- An append whose outcome was unknown when the appender gave up may commit later, and leave a second edit with the same elements, which Yjs ignores.
- Until finalization, a stop copies the queue to `YJS_UPDATES` and erases the table, because 0.3.0 would keep a deleted document's entry for ever. A rollback after a crash leaves the entries unread until the next upgrade.

## What remains

An entry is on one disk until it is stored or parked. A disk that fills after a writer was admitted cannot take the entry, which then stays in memory. If the process ends before there is space,
only the 1 MiB of `YJS_RESERVE` is saved. A reserve that covers every admitted writer would have the size of `memory_mb`.

## Tests

`TestUpdatesOfClientsThatHaveLeftSurviveRandomFaults` runs real gateways against Y.Docs in Node.js, over seeded orders of changes, connections, outages, lost acks, store failures, crashes and stops.
`internal/gateway/yjs/pending` tests the schedule on an injected clock, and a crash at every write. Its `testdata` has a file that the binary of 0.3.0 wrote. `test/cluster/yjs_restart_test.go` uses separate processes.

## Entries that exceed the reserve

The first version wrote all unwritten entries into the reserve or none. So one paste of 1 MiB on a full disk also lost another client's keystroke, which
`TestSmallUpdateSurvivesInTheReserveBesideOneThatExceedsIt` shows on real processes. A review of the deleted tests found it: 0.3.0 gave the reserve to interrupted
updates before retained ones. The queue has no such classes, so the node keeps the smallest entries, which saves the most clients.
