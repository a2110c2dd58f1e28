# A move that had timed out undid the next, confirmed move

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** `doc move` of 100 MiB from paris to washington timed out. A second command that named paris succeeded, and 30 s later the owner was washington (OPS-17).

**Cause.** A request outlives its client by up to 5 s. When the second move interrupted the first, the owner redirected the first request, and its router
sent it again. The second command had only one attempt, which did not raise the fence count.

**Fix.** The request of an interrupted move gets `unavailable`, so only its client can repeat it.

**Cost.** An HTTP move that a repair interrupts gets 503.

**Still open.** From reading, and not shown on separate processes: an earlier attempt that only waits can still follow a move without `is_retry`, such as the first attempt of either library or of `doc move`. One without `fence_count` can follow any move.

**Attempt.** In c9113ce1, the Go library raised the count with its first attempt. A model tester showed that 24 concurrent moves to one site then all failed, and that a refused move
made a slow snapshot fail. That part was undone, and the original case still passes.
With or without it, four of six concurrent commands for different sites timed out in that tester's run.

**Test.** `TestPreemptedRequestDoesNotUndoTheNextMove` in `internal/node/fabric`.
`TestWaitingAttemptDoesNotUndoAMoveWithoutIsRetry` is expected to fail.

**Outcome.** Every confirmed move now raises [a count of its own](../decisions/late-attempts.md), and that test passes.
