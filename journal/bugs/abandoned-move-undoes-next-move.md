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

## Outcome in 0.4.1

An independent test noted that a move without `fence_count` could still undo a later one: its gateway repeated it with each new count. The owner now logs the time at which it raises the count of moves,
and the gateway takes a count only if that time precedes the request. Otherwise it answers `unavailable`. `TestStartedMoveWithoutAFenceCountDoesNotUndoALaterMove` fails without this.

Never renewing the count needs no clock, but a plain move would then get a 503 whenever the previous one used another node. The chosen rule fails only if two agreed clocks differ by more than the time from the abandoned attempt to the
later move's answer. `fence_count` still needs no clock.

A request that is delayed before it reaches any node has the same bytes and arrival as a new one. No rule of a node can exclude it, unless the client has passed a count.

## Still open

The rule depends on clocks, against I1. An independent test set the clock of the abandoned move's node 8 s ahead, which the agreement of clocks does not correct. That move then undid the later one in 2 of 2 trials, and in 0 of 2 with a right clock.
`TestStartedMoveAtANodeWithAFastClockDoesNotUndoALaterMove` is expected to fail.
