# A stopping node discards the updates of a y-websocket client that has left

**Found by** a model acting as an independent tester.

**Symptom.** A client connects, types and leaves, and its node gets SIGTERM. The node should retry the update for a minute (YWS-3).

| fault | 6312968 | before the fix | after it |
|---|---|---|---|
| All peers are paused for 23 s | stored | lost | stored |
| All peers are paused for 35 s | stored, after the node had exited | lost | lost |
| The node has to load 100 MiB at an RTT of 600 ms | stored | not run | lost |

**Cause.** A stop waits 6 s for such updates, after up to `stop_timeout` for its quorums. A [held update](bug-yjs-change-overtakes-earlier-ones.md) is not sent until the node has the
document. At a cut-off site the stop did not even wait those 6 s: it waited only for the document's current room, which a held update replaces after each failure.

**Fix.** The stop waits for replaced rooms too. That costs a cut-off node up to 6 s more.

**Still open.** An update that needs longer is discarded. A client that returns with its `Y.Doc` sends it again.

- A build that waited 65 s stored the update after the pause of 35 s. In a longer outage its stop took over 60 s, at which the released systemd unit kills the node.
  A node without a stop token blocks its documents while another member is down.
- Sending the update unchecked lets it overtake offline edits again, which destroys stored content.

**Tests.** `TestShutdownWaitsForAHeldChangeWhoseRoomWasReplaced`. `TestStoppingNodeRetriesTheUpdateOfAClientThatHasLeft` is expected to fail.
