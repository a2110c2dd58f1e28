# A resumed node applied a large edit that its client had abandoned

## Who found it

A model acting as an independent tester noticed that the test had lost its deletion, and waited 1 s instead of 0.3 s. Restoring both showed the bug.

## How it showed

A client sent 600 KB to a paused node, and closed the connection after 0.3 s. In some runs the node applied the edit when it resumed.

## Cause

The node took the time since the last data for the wait of the request. With a closed receive window, Linux may send a little data with a
probe, so that time was 40 ms.

## Fix

If at least 32 KiB are unread when the handler starts, the time since the node last sent data or accepted the connection counts too.
Cost: a client that half-closes a reused connection directly after a large body may get a retryable error.

## Test

`TestResumedNodeDropsARequestWhoseClientHasClosedTheConnection`, again with the deletion and with 0.3 s.
