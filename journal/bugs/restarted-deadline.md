# A deferral or a transfer restarted the deadline of a read

## Who found it

A model acting as an independent tester.

## How it showed

With a document's voters paused, a busy node refused an `Open` with edits after 7.5 s. A read whose transfer was interrupted
was refused more than 5 s after its last chunk. I10 promises a first byte or a refusal within 5 s.

## Cause

No timer belonged to the request. Each step had its own 5 s:

- `deferFirstRead` waited up to 2.5 s, and then set the elapsed time to 0. The mailbox capped that time at 3 s.
- A shared confirmation has the latest deadline of its readers, and a session's timer did nothing before the feed had a head.
- Each transfer, each request for missing content and each repeated confirmation started from 0.
- The timeout was the promised 5 s itself, so every timeout arrived late by the delay of its timer and of its delivery.

## Fix

A read and a session each have one timer from their receipt (`readWithDeadline`, `startReadTimer`), whatever they wait for. A
repeated confirmation carries the elapsed time. Every request now times out after 4.5 s (`timeouts.RequestDeadline`).

The transfer outlives a refused read, and the retry joins it. Ending the transfer too would make a large document unreadable over a
slow link. An HTTP status 102 as the first byte was rejected, because common clients take it for the final status.

Cost: a request that would have succeeded between 4.5 and 5 s needs a retry, and so does a read whose transfer takes longer than that.

A backup still waits for as long as chunks arrive, and a write still has 1 s more for each 2 MiB. It could not succeed otherwise,
because a retry sends its bytes again. `TestLargeWriteOnASlowLinkIsAnsweredWithinTheRequestTimeout` is expected to fail for that reason.
A write whose router finds no quorum loses that time, and is refused like a small one (`TestLargeWriteIsAnsweredWithinTheRequestTimeout`).

## Test

`TestDeferredOpenKeepsItsDeadline`, `TestInterruptedTransferDoesNotRestartTheDeadline` and `TestRetriesOfAReadShareOneSlowTransfer`
in `internal/harness/simulation`.

## Outcome

[One deadline](../decisions/one-deadline.md) has closed what was open here, and replaced the tests that were expected to fail.
