# Waiting requests stopped the edits of their connection

**Found by** a model acting as an independent tester. The previous release has the bug too.

**Symptom.** A native connection sent 3,000 reads of a document without a quorum, and then an edit of a healthy one. The ack took 22.5 s.

**Cause.** A connection may have 508 unanswered requests, and the node then stopped reading it. Each batch of 508 waited for its own timeout, and everything behind it waited too.

**Fix.** Requests beyond 508 wait in order without stopping the reader, and no longer count toward the budget of appends. Beyond 8,192 they get `overloaded`.

The first fix refused them after 1 s. A second model tester showed that edits above 1.5 KB still waited for the shared budget. And a refused request lost its turn, so behind 600 waiting
reads, one of a healthy document took up to 35 s instead of 5.

**Cost.** 6 KB of the memory budget for each waiting request.

**Still open.** A waiting request's deadline starts with its turn, so it can be answered after 5 s. Refusing it at that time is what starved the healthy reads.

**Test.** `TestUnansweredRequestsDoNotStopTheEditsOfTheirConnection` in `internal/gateway`. `TestRequestBehindHundredsOfOthersIsAnsweredWithinTheRequestTimeout` is expected to fail.
