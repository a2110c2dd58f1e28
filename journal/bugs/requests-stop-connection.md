# Waiting requests stop the edits of their connection

**Found by** a model acting as an independent tester. The previous release has the bug too.

**Symptom.** A native connection sent 3,000 reads of a document without a quorum, and then an edit of a healthy one. The ack took 22.5 s. Four `StoreYjsUpdate` requests of 17 MiB delay it to 13.8 s.

**Cause.** A connection may have 508 unanswered requests or 32 MiB of unanswered data, and the node then stops reading it. Each batch of 508 waits for its own timeout, and everything behind it waits too.

**Attempts.** To reach the edit, the node must refuse or hold the requests before it. Both were built, and undone after model testers had found worse bugs in them.

| Attempt | Result |
|---|---|
| Refuse the excess after 1 s | A refused request lost its turn. Behind 600 waiting reads, one of a healthy document took up to 35 s instead of 5 |
| Let up to 7,684 wait in memory, outside the budget of appends | They [outlived their tokens](queued-request-outlives-token.md), and a dozen connections [took the node's memory budget](waiting-requests-take-memory.md) |

**Fix.** Both attempts kept the queue at the node. Now `Hello` announces 1,000 credits, the libraries queue further requests in order, and the node refuses any excess at once.
Requests no longer share the window of appends, and the reader never waits for them. A queued request holds no memory of the node, and its token is checked when it arrives.

**Cost.** A library of 0.3.0 with over 1,000 unanswered requests gets refusals, and those requests lose their turn. In any library, a request behind 1,000 others for unavailable documents waits for their timeout.

**Test.** `TestUnansweredRequestsDoNotStopTheEditsOfTheirConnection` and `TestRequestBehindHundredsOfOthersIsAnsweredWithinTheRequestTimeout` in `internal/gateway`, and `TestRequestsBeyondTheCreditsWaitInOrderAndHoldNoOpen` in `client`.
