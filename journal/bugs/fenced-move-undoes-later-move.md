# A move in progress undid a later move to the current site

**Found by** a model acting as an independent tester. The previous release has the bug too.

**Symptom.** The move of a large document from paris to toronto timed out. A fenced retry that named paris succeeded at once, and 12 s later the owner was toronto (I11).

**Cause.** The owner answered a move to its own site like a request for the location, without looking for a move in progress.

**Fix.** While a move to another site is in progress, the request waits and is redirected, like a move to any other site. Cancelling a move at each fence was rejected,
because the retries of a large move would cancel it.

**Cost.** Taking back a move waits until that has ended or [is abandoned](slow-move-blocks-repair.md).

**Test.** `TestMoveInProgressDoesNotUndoAMoveToTheCurrentSite` in `internal/node/fabric`.
