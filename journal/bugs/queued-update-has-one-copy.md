# A queued update was on one disk

**Found by** reading the design.

**Symptom.** A y-websocket or Hocuspocus client left while its update could not be stored or parked, and its node's disk never started again. The update was lost, although the close had the code 1000.
After a crash and a rollback to 0.3.0, which reads only the file that a stop writes, it waited until the next upgrade.

**Cause.** The queue was only in the node's own store.

**Fix.** Before it answers the close, the node sends the entry through a tunnel to the nearest node in another failure domain that has the document's label. That node queues it as its own.
If none of three takes it, the close has the code 1013, so 1000 now means two failure domains, as an ack does.

| problem | choice |
|---|---|
| The copy could repeat an append that the connection still retries | It stays inactive while the tunnel is open. The sender closes that when its appender has ended, and a failure of the sender closes it too. A fixed delay would have held up each recovery and removal by a minute |
| Both queues release at the end of an outage | Each subtracts what is stored, and the client ID of its append is a hash of the entry and the edit |
| One queue could erase the other's copy | Not built. The second finds the updates stored, which costs one read of the document |

**Cost.** A close with unstored updates takes a TLS handshake, a round trip and a sync longer, and at most 3 s plus 4 s for each MiB if no node answers. Two nodes refuse their removal while the entry waits.
A node of 0.4.0 takes no copy, so during the rolling upgrade such a close may get 1013.

In three runs on four processes with two replicas paused, 600 clients typed and left together. All closes were confirmed within 0.7 to 1.7 s, the node was killed, and its neighbour stored every update.
One run had 29 more edits than updates. Probably the paused owner still read the killed node's appends; Yjs ignores such a repetition.

**Still open.** An isolated node has no second disk, so no fix can exist for it. It keeps the entry, and does not confirm the close. It does not try the copy again later, and neither node replaces a lost copy.

**Tests.** `entry_copy_test.go` in `internal/gateway/yjs`, and `TestUpdateThatCannotBeParkedOutlivesItsNode` on real nodes. `TestUpdateAtAnIsolatedNodeSurvivesTheLossOfItsDisk` is expected to fail.
