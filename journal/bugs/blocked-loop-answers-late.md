# A node with a blocked event loop and contended CPUs answers after 10 s

Found by a model acting as an independent tester. One cause is fixed. **The symptom is open.**

## Symptom

A follower's syncs took 40 s while 100 MiB of edits arrived, so its [full log queue](slow-disk-exceeds-memory.md) blocked its event loop.
Its clients got 503 for every append, some only after 10 s or more. Pausing the node for 60 ms of every 120 ms reproduces that.

## Cause

The watchdog excuses a stall of up to 10 s whenever the process has waited for the CPU. The gateway waits for the loop as long as its stall is excused.

## Partial fix

A submitted request now fails at its timeout if the loop has finished no event for 4 s, excused or not. The cost is that a
long read also gets that retryable error on a node that is starved for so long.

With the pauses, requests on new connections still took 10 s. `Gate.AdmitHandshake` waits for the loop too, before the request is read.
A request that was submitted over a second before the stall can also wait for a second timeout.

## Tests

In `internal/gateway/httpapi/call_test.go`: `TestRequestFailsAtItsTimeoutDuringAnExcusedStall`.
`TestNewConnectionProceedsWithinTheTimeoutDuringAnExcusedStall` is expected to fail.
