# A held y-websocket change was discarded during an outage

A model acting as an independent tester found this. [The ordering of changes](yjs-change-overtakes-earlier-ones.md) had caused it.

**How it showed.** A client without offline edits reconnected while its document had no quorum for 12 s, typed a sentence and left. The sentence was never stored.

**Cause.** The first updates of a connection are held until they can be checked against the stored content. After the client had left, the node waited only 5 s for that content,
and not at all with a room that had failed.

**Fix.** It waits for a minute, as an append does, and replaces a room that has failed with a retryable error.

Reading that code showed a second fault. A closed connection discards an update for which it has no capacity, but a smaller held update after it was still stored. None is now.

**Cost.** During an outage, a closed connection with held updates keeps its memory and its room for up to a minute.

**Tests.** `TestHeldChangeIsStoredAfterAnOutageThatOutlastsItsClient` and `TestHeldChangeIsNotStoredAfterADiscardedOne`.
