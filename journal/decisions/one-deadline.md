# One deadline, at the gateway

**Problem.** I10 promises a first byte or a refusal within 5 s. Each kind of long work had its own exception, because a refusal would have wasted the work for ever:
[large writes](../bugs/restarted-deadline.md), [reads of a replaced snapshot](../bugs/slow-read-never-succeeds.md) and [Yjs requests](../bugs/late-yjs-request.md). Since a healthy node could be
silent for minutes, [nginx](../bugs/snapshot-waits-for-hung-node.md) could not time out a hung one.

**Decision.** The work no longer knows the client's deadline. Each step has its own, and only the client's protocol keeps the 5 s:

| protocol | at the deadline |
|---|---|
| WebSocket | `InProgress`, repeated. Nothing is sent again, and earlier libraries ignore the message |
| HTTP read | Status 200 and whitespace, but only if the fabric says that the read is confirmed and content is arriving |
| HTTP write | `in_progress`. The write continues as a job, whose result the repetition takes |

That deleted the compaction's shared deadline with its three ways of being disabled, the cache's memory of refusals (`ExtendRead`), and the snapshot endpoint's own arithmetic.

| option | why not |
|---|---|
| Status 102 or 103 | Common clients take it for the final status |
| Status 200 for a write, with the error in the body | A client that checks only the status would take a failure for an ack |
| A job for a read | Nothing shows that a request is a repetition, so it could get a page from before a write that it has seen (I3) |
| A job that writes only while a request waits for it | It holds its memory meanwhile, which can keep the repetition's upload from being admitted |
| Joining large writes in the router | It covers neither the checks before a write nor the steps of a Yjs request |

**What makes a joined result safe.**

- A job answers one request, so two clients with equal anonymous appends get two edits.
- The refusal of an append is never taken, because an attempt at another node may have succeeded since. Such a request starts again.
- A fenced snapshot raises the fence count before it takes a result, which excludes the attempts that were sent in between.
- A compaction is taken only if it has reached the document's seq at the repetition, or `min_seq`. Otherwise a new request could be told that a later deletion is erased.
- After the deadline, a large append no longer gets a newer fence count.

**Costs.** A plain HTTP client must now repeat a write that takes over 5 s, and sends its body again each time. Behind round robin, each node that an attempt reaches
runs the write until one returns a result. A plain client that compacts a large document while it is edited needs `min_seq`. A read that fails after its first byte ends in an
incomplete body instead of an error code. An attempt of a `PATCH` could always take effect after the refusal of a later one, and now can do so for as long as its job runs.

## Later findings

A model acting as an independent tester limited each node to 8 Mbit/s. One append of 4 MiB without `client_id` was then stored at least 11 times, and never got an error other than `in_progress` or `overloaded`.
Its step timed out while the edit was still being replicated, and the repetition silently started a new job. A repetition now gets that retryable failure (`TestRepetitionGetsTheRetryableFailureOfASlowAppend`).
A step allowed for only 2 MiB/s, so a snapshot of 10 MiB timed out in every attempt on those links.

**The deadline of a large write now follows its progress** (`routing/deadline.go`). Only the node that holds a request sees that progress, so each node before it waits while its call is in transit, or its peer says that it holds it.

| option | result |
|---|---|
| A lower fixed rate | Not built. A stalled snapshot of 128 MiB would wait for an hour |
| Each earlier hop just waits for its call, because the link fails one whose connection is silent | A wrong guess. In seeds 141 and 4001481 of the simulator, a lost frame left a call without an answer for minutes. So a `CallProgress` now follows every 2.5 s |
| The owner answers with a timeout after 4.5 s without a commit | Not kept. One log entry needs that long for two followers at 57 KiB/s |
| **The same after 10 s** | In the simulator, 8 MiB succeed at 512 KiB/s, 2 MiB at 128 KiB/s and 400 KiB at 96 KiB/s, from four kinds of entry node |

At 32 and 16 KiB/s, an edit of 100 KiB gets `site_isolated` at first, and succeeds in its second or third attempt. The likely cause is that it borrows the control connection, where it delays the link's probes.
`TestLargeEditOnAVerySlowUplinkDoesNotIsolateItsSite` is expected to fail. Two models acting as independent testers got the same error on real nodes, with edits of 3 MB: at 2 Mbit/s after the owner was killed, and at 4 Mbit/s
40 to 55 s after both followers had been paused for 14 s. Neither was traced, and the test covers only the simulator's case.

A model acting as an independent tester killed the owner 4 s into an append of 3 MiB at 2 Mbit/s. The edit committed, but its attempt timed out at that moment, and the client uploaded it again. In the simulator a move did the same:
the router learned the new record, and cancelled a call that it could no longer repeat. Such a call now stays (`TestSlowLargeWriteOutlastsAMoveAfterItsDeadline`). That tester's runs were not repeated.
An owner that fails during the transfer still costs another one.
An owner of 0.3.0 never answers a stalled request, so the extension starts once the upgrade is finalized.

A backup's read got its status at the deadline, but no further byte while its page was in transit, and the command gives up after 158 s of silence. It was also silent while it waited for admission.
It now gets two bytes that decode to nothing every 2.5 s, unless the event loop is hung (`TestSlowCallShowsProgressUntilTheLoopHangs`).

Under overload, the audit reported 3 of 265,605 requests as late. All were successful reads of 5.3 to 6.2 s, and the log of one shows 4.2 s before its transfer began. The audit had no time of the first byte,
so it is unknown whether theirs were in time. It now records that time, and bounds it for reads. For other requests it still bounds the result.
A run of 309,411 events with that check, on four cores that a test suite also used, had one late answer: the refusal of a native append after 5.03 s, which includes the audit's dial. Its cause was not traced.
