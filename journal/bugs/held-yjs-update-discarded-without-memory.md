# A node without memory discarded the updates of a y-websocket client that has left

**Found by** a model acting as an independent tester. It was reproduced on a gateway with a full budget, and not on separate processes.

**Symptom.** The memory budget, including the minimum of the class Edit, is in use for 5 s. A [held update](yjs-change-overtakes-earlier-ones.md) of a closed connection is
then discarded, although it should be retried for a minute (YWS-3).

**Cause.** The update released its reservation when its check passed, and had to be admitted again. One that never had a reservation was discarded on purpose,
because closed connections seemed to have no limit (I10). 6312968 discarded it as soon as it noticed the close.

**Fix.** If the budget has no room, an update takes back the bytes that it had reserved. One that had none is charged to the class Read regardless, so typing keeps the minimum of the class Edit.
That is bounded: a connection reads no message after the first that does not fit, and a node whose budget is full admits no connection. An open connection could already hold that one message,
which with thousands of connections [exceeded the budget](held-yjs-updates-fill-the-node.md).

**Cost.** An update that takes its bytes back also skips the wait for CPU time. The others can keep a full node from admitting connections and reads for a minute instead of 5 s.

A change that a full document had refused was discarded in the same way. It now waits in encoded form, and each attempt decodes it again.

**Tests.** `TestHeldChangeIsStoredAfterTheMemoryBudgetHasFilled`, `TestChangeThatAFullDocumentHasRefusedIsRetriedWithoutMemory`, `TestChangeThatArrivesWithoutMemoryIsRetriedAfterItsClientHasLeft` and
`TestOrderedChangeThatArrivesWithoutMemoryIsRetriedAfterItsConnectionHasClosed`. `TestChangesOfClosedConnectionsExceedTheMemoryBudgetByAtMostOne` checks the bound.
It replaces a test that required the discard.
