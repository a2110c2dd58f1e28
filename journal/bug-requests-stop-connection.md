# Waiting requests stopped the edits of their connection

**Found by** a model acting as an independent tester. The previous release has the bug too.

**Symptom.** A native connection sent 3,000 reads of a document without a quorum, and then an edit of a healthy one. The ack took 22.5 s.

**Cause.** A connection may have 508 unanswered requests, and the node then stopped reading it. Each batch of 508 waited for its own timeout, and everything behind it waited too.

**Fix.** Once the node has waited 1 s for that limit, it refuses the requests above it with `overloaded`. The ack now takes 1 s. A burst of 3,000 reads of healthy documents still gets no refusal.

A second model tester showed that edits above 1.5 KB still waited, because the requests had taken the rest of their shared 32 MiB. Requests now have a budget of their own.

**Cost.** A request can now be refused because of its own connection's slow downloads. The client repeats it.

**Test.** `TestUnansweredRequestsDoNotStopTheEditsOfTheirConnection` in `internal/gateway`.
