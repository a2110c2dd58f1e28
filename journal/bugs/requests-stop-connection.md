# Waiting requests stop the edits of their connection

**Found by** a model acting as an independent tester. The previous release has the bug too. It is **open**.

**Symptom.** A native connection sent 3,000 reads of a document without a quorum, and then an edit of a healthy one. The ack took 22.5 s. Four `StoreYjsUpdate` requests of 17 MiB delay it to 13.8 s.

**Cause.** A connection may have 508 unanswered requests or 32 MiB of unanswered data, and the node then stops reading it. Each batch of 508 waits for its own timeout, and everything behind it waits too.

**Attempts.** To reach the edit, the node must refuse or hold the requests before it. Both were built, and undone after model testers had found worse bugs in them.

| Attempt | Result |
|---|---|
| Refuse the excess after 1 s | A refused request lost its turn. Behind 600 waiting reads, one of a healthy document took up to 35 s instead of 5 |
| Let up to 7,684 wait in memory, outside the budget of appends | They [outlived their tokens](queued-request-outlives-token.md), and a dozen connections [took the node's memory budget](waiting-requests-take-memory.md) |

Leaving the excess in the socket harms only the connection that sent it. A program avoids that by using separate clients for bulk requests and for sessions.

**Test.** `TestUnansweredRequestsDoNotStopTheEditsOfTheirConnection` and `TestRequestBehindHundredsOfOthersIsAnsweredWithinTheRequestTimeout` in `internal/gateway` are expected to fail.
