# A session reported a real gap as an outage for ever

**Found by** a model acting as an independent tester.

**Symptom.** A session skipped a `client_seq` and got a retryable error during an outage. After the outage, every resend got that same error instead of `client_seq_gap`.

**Cause.** An append that is pipelined behind a failed one finds a gap that is not the client's fault, so the session answers with the earlier error. It never dropped that error.

**Fix.** The error explains only the appends that were unfinished at the time, and those that continue them. An append that goes back shows that the client has seen it. Clearing the error at the next ack would not do, because a session with a real gap gets none.

**Cost.** None is known. Nothing was measured.

**Test.** `TestGapIsRetryableOnlyUntilTheClientResends`.
