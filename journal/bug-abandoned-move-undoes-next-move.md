# A move that had timed out undid the next, confirmed move (partly open)

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** `doc move` of 100 MiB from paris to washington timed out. A second command that named paris succeeded, and 30 s later the owner was washington (OPS-17).

**Cause.** A request outlives its client by up to 5 s. When the second move interrupted the first, the owner redirected the first request, and its router
sent it again. The second command had only one attempt, which did not raise the fence count.

**Fix.** The request of an interrupted move gets `unavailable`, so only its client can repeat it. The Go library, and so `doc move`, also raises the count
with its first attempt. That excludes an earlier fenced attempt that still waits, or whose redirect is on its way.

**Cost.** Each move of the Go library commits a fence, which makes a concurrent snapshot of the document repeat its attempt. An HTTP move that a repair interrupts gets 503.

**Still open.** From reading, and not shown on separate processes: an earlier attempt that only waits can still follow a move without `is_retry`, such as the first attempt of the TypeScript library. One without `fence_count` can follow any move. No fix was tried for these.

**Test.** `TestPreemptedRequestDoesNotUndoTheNextMove` in `internal/node/fabric`, and `TestRepeatedMoveFencesItsFirstAttempt` in `client`.
`TestWaitingAttemptDoesNotUndoAMoveWithoutIsRetry` is expected to fail.
