# A node with a blocked event loop and contended CPUs answers after 10 s

Found by a model acting as an independent tester.

## Symptom

A follower's syncs took 40 s while 100 MiB of edits arrived, so its [full log queue](slow-disk-exceeds-memory.md) blocked its event loop.
Its clients got 503 for every append, some only after 10 s or more. Pausing the node for 60 ms of every 120 ms reproduces that.

## Cause

The watchdog excuses a stall of up to 10 s whenever the process has waited for the CPU. The gateway waits for the loop as long as its stall is excused.

## Fix

A submitted request now fails at its timeout if the loop has finished no event for 4 s, excused or not. The cost is that a
long read also gets that retryable error on a node that is starved for so long.

With the pauses, requests on new connections still took 10 s. `Gate.AdmitHandshake` waits for the loop too, before the request is read.
That wait now ends after 2 s, and counts toward the request's timeout. After the timeout the stall is checked each second, and not after another 5 s.
The pauses were not repeated on real processes.

## Tests

In `internal/gateway/httpapi/call_test.go`: `TestRequestFailsAtItsTimeoutDuringAnExcusedStall`,
`TestNewConnectionProceedsWithinTheTimeoutDuringAnExcusedStall` and `TestWaitOfANewConnectionCountsTowardTheTimeoutDuringAnExcusedStall`.
