# Held y-websocket updates are lost if their documents do not fit into memory together

**Found by** a model acting as an independent tester. It is fixed unless the document exceeds the whole memory budget.

**Symptom.** With `memory_mb = 256`, a client of each of twelve documents of 20 MB sends a small update and leaves. None was stored (YWS-3), with or without a restart. 6312968 stored all.

**Cause.** A [held update](yjs-change-overtakes-earlier-ones.md) needs its whole document. All rooms loaded at once, failed for memory, and started again at once.
Each connection also kept the partial history of its failed room in memory.

**Insufficient attempts.** Rooms above 2 MiB freed their histories, and their connections polled for a single reload slot, at first each second and then every 200 ms. The minute kept running meanwhile.
With default settings, model testers lost 117 updates of 500 documents of 1.5 MB, and 867 of 1,400 documents of 330 KB.

**Fix.** No timeout runs while the node itself delays an update.

- Every room that fails for memory before a client has received it frees its history. Documents reload from a FIFO queue without a timeout: four small ones at once, or one that is large or has failed again, which needs no headroom.
- The retries of an update end only if the loaded document has lacked its dependency for a minute, or the load has made no progress for a minute. While the fabric answers `overloaded`, that is ten minutes.
- After the minute, one reload at a time may exceed the budget, because the waiting connections may be what fills it. For the same reason, an update that has waited a minute for admission is sent without it.

On separate processes, both bursts then lost no update, with a peak RSS of 978 to 1,078 MiB.

At first the time in the queue counted toward that minute. Another model tester then lost the second update of a client, whose first waited for the same load
(`TestHeldChangeWaitsForItsDependencyAfterADelayedLoad`).

That tester's case still lacked some second updates, which the node had never read. Their connections had joined a loading room, which failed within milliseconds and closed them with 1013.
Such a writer is now closed no earlier than 2 s after its handshake, and its updates are held meanwhile (`TestFirstChangeIsStoredAlthoughItsRoomFailsBeforeItIsRead`).
An update that arrives after the close is stored only if its client reconnects.

**Cost.** A writer whose document does not fit gets `overloaded` up to 2 s later. An update may be stored later than a minute after its client has left. A node that stays full for a minute can exceed its budget by one document. An unavailable document delays the queue
for 5 s, or until its updates expire if it is that one document.

**Open.** The load is abandoned if a part of the document already exceeds the whole budget. Continuing would risk the process, and every other update in it.
The update is then [retained](yjs-dependency-waits-at-another-node.md), and stored after a restart with a larger `memory_mb`.

**Tests.** `TestHeldChangeIsStoredAlthoughItsDocumentDoesNotLoadInTime`, `TestHeldChangeIsStoredAfterAnOverloadThatOutlastsTheRetryTimeout`, `TestChangeIsStoredAlthoughTheNodeAdmitsNoEditForTheRetryTimeout`
and those of `room_memory_test.go`. `TestHeldChangeIsStoredInADocumentThatExceedsTheWholeBudget` is expected to fail.

## Outcome

Fixed. [One durable queue](../decisions/pending-y-websocket-updates.md) checks an update against the IDs of its document, without the content, so the reload queue is gone.
`TestHeldChangeIsStoredInADocumentThatExceedsTheWholeBudget` passes.
