# A fenced snapshot overwrote its successful retry

**Found by** a model acting as an independent tester. The previous release has the bug too.

**Symptom.** A client made three fenced attempts at a large snapshot, with the bytes A, B and A. The third succeeded, and 4 s later the document had B (I11).

**Cause.** A snapshot passes the fence on arrival, and then waits while another is staged. That is safe in order of arrival. But a retry with the staged bytes overtakes the queue to share their parts.

**Fix.** An overtaken snapshot is redirected, so it must pass the fence again. Checking the fence at the end of every snapshot was rejected: two writers
that retry large snapshots could then exclude each other indefinitely.

**Cost.** Another writer's overtaken snapshot is sent to the owner again.

**Test.** `TestSnapshotAttemptThatItsRetryOvertakesHasNoEffect` in `internal/node/fabric`.
