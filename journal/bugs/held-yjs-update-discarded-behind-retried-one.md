# A held y-websocket change was discarded while an earlier one was being retried

A model acting as an independent tester found this, in [the fix for held changes](held-yjs-update-lost-in-outage.md).

**How it showed.** During a failover a client typed a sentence, reconnected, typed another and left. In 119 of 240 documents the second was never stored.

**Cause.** The second sentence was held until the room had the first. The node gave up as soon as the room had reached the connection's linearizable read,
which can precede the append that the previous connection is still retrying.

**Fix.** The node checks the held updates for the whole minute. It removes the client's presence first, and skips updates that a later connection has stored.

A review of every path that discards a received update found five more faults:

- A closed connection discarded an update at once if its window was full or the node admitted no edits. It now waits for a minute.
- An update that had already been read could overtake one that was discarded in this way.
- A held update was discarded with a later one that lacked a dependency.
- After a full document had refused an update, ten retryable errors ended its attempts. Only refusals count now.
- A room that replaced a failed one never subscribed to a document that was created later.

An update is still discarded after a terminal error, and after a minute without progress or without the content that it follows.
[A stop](held-yjs-update-discarded-at-stop.md) and [a full memory budget](held-yjs-update-discarded-without-memory.md) have their own entries.

**Cost.** A client that leaves before it has sent its offline edits keeps its room and its held updates in memory for up to a minute. The compaction
after the last writer waits for that, and a graceful stop waits up to 6 s.

**Tests.** Those of `retry_test.go` in `internal/gateway/yjsocket`.
