# A stopping node discarded the updates of a y-websocket client that has left

**Found by** a model acting as an independent tester.

**Symptom.** A client connects, types and leaves, and its node gets SIGTERM. The node should retry the update for a minute (YWS-3).

| fault | 6312968 | before the fix |
|---|---|---|
| All peers are paused for 23 s | stored | lost |
| All peers are paused for 35 s | stored, after the node had exited | lost |
| The node has to load 100 MiB at an RTT of 600 ms | stored | lost |

**Cause.** A stop waits 6 s for such updates, after up to `stop_timeout` for its quorums. A [held update](yjs-change-overtakes-earlier-ones.md) is not sent until the node has the
document. At a cut-off site the stop did not even wait those 6 s: it waited only for the document's current room, which a held update replaces after each failure.

**Fix.** The stop waits for replaced rooms too. It then writes the held and the unacknowledged updates of each connection to `YJS_UPDATES` in `data_dir`, with their subject, their history and
the client's state vector. The next start replays them through a connection without a socket, once the node is healthy and its room is current. So they pass the same checks of order and history, and
one whose ack was lost is not stored twice. The file stays until every retry has ended, so it outlasts another stop or a crash.

| Rejected option | Reason |
|---|---|
| Wait 65 s | In a long outage the released systemd unit kills the node at 60 s. A node without a stop token blocks its documents while another member is down. |
| Send the update unchecked, as 6312968 did | It overtakes offline edits, which destroys stored content. It also survives the stop only if it has reached a peer's socket. |

**Cost.** A cut-off node needs up to 6 s more to stop, and one more sync. Such an update is stored only after the next start, however late that is, like an offline edit. It is lost if that
`data_dir` never starts again.
An append of the stopped process that commits during the replay leaves a second edit with the same elements, which Yjs ignores.

**Tests.** `TestShutdownWaitsForAHeldChangeWhoseRoomWasReplaced`, those of `unstored_test.go` in `internal/gateway/yjsocket`, and `TestDamagedFileYieldsNoChangedYjsUpdate`.
`TestStoppingNodeRetriesTheUpdateOfAClientThatHasLeft` runs the pause of 35 s on separate processes. It used to read the document once after the restart, and now polls for up to 25 s.

**Full disk.** The file did not fit, or a failed write to the log ended the node before it tried the file. A start now writes `YJS_RESERVE`, of 1 MiB. If the last save gets `ENOSPC`, it overwrites
the reserve in place and renames it. A node whose store fails on a full disk also closes its clients and saves their updates before it ends.
That costs 1 MiB of disk, and delays such an end by up to 250 ms, or by 13 s if the save hangs. `TestUpdateOfAClientThatHasLeftSurvivesAStopOnAFullDisk` checks it on an emulated disk, which allows the overwrite.
The updates are still lost if together they exceed the reserve, so `TestUpdateThatExceedsTheReserveSurvivesAStopOnAFullDisk` is expected to fail. A copy-on-write file system may refuse the overwrite too.

**Unread updates.** A second model tester found that a stop closed the socket without reading the messages that waited behind 32 MiB of unacknowledged updates. Before it closes a connection whose reader is busy,
a stop now lifts that limit and reads until the client has closed or been silent for 500 ms, for at most 2 s and within the memory budget. Such a client is sent to another node that much later.
`TestStopSavesTheUpdatesBehindAFullWindow` checks it.

## Outcome

[One durable queue](../decisions/pending-y-websocket-updates.md) writes the updates when their connection closes, and a node without space for it refuses writers. `TestUpdateThatExceedsTheReserveSurvivesAStopOnAFullDisk` passes.
The loss remains if the disk fills between the start of the connection and its end, for which `TestLargeUpdateThatTheStoreCannotWriteSurvivesAStop` is expected to fail.

The queue now writes into the store's [reserve](../decisions/disk-reserve.md), and the first writer raises the space for the last save to the 32 MiB that its admission checks. That test passes too.

All writers of a node shared those 32 MiB: of 12 clients that had each left 5 MiB, 6 lost their update. The queue now counts the unwritten updates of all connections and entries, and the reserve grows with that sum
before an update is accepted. If it cannot grow, the connection closes with 1013, and a close whose entry is only in memory is never answered with 1000. `TestUpdatesThatTogetherExceedTheReserveSurviveAStop` passes.

That costs a few atomic additions for each update, and disk space for the largest sum so far, in which an arriving update may count twice. No copy-on-write file system was tested.
