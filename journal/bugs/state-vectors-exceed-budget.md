# State vectors were outside the memory budget

**Found by** an independent test.

**Symptom.** A viewer opened one document 8,000 times on a Hocuspocus socket, and sent a state vector of 62 KB for each. The node took twice its `memory_mb`.

**Cause.** A decoded vector has ten times the size of its encoding, and each document kept it until an answer that never came. A writer's claim, an unanswered sync step 1, a download and a native `Open` kept theirs too.

**Fix.** Each of those calls `ReserveVector`. Without room the client gets `overloaded`, or the Hocuspocus socket does without its copy.

**Cost.** None for up to 32 Yjs clients. A node whose budget is full refuses a sync with more.

**Tests.** `TestRetainedStateVectorsCountTowardTheMemoryBudget` and `TestStateVectorOfAnUnansweredOpenCountsTowardTheMemoryBudget`.
