# A refused stored edit is uploaded again without backoff

**Found by** a model acting as an independent tester.

**Symptom.** A stored edit of 4 MB for a full document was uploaded 24 times in 100 s at 12 Mbit/s (SAVED-5).

**Cause.** `listQueues` omits claimed queues, so a scan during an attempt forgets the interval of its queue.

**Not fixed.** This needs [the fix for aborted jobs](stored-edits-wait-after-reconnects.md) too, or every reconnect would double the interval. A trial change of both kept the entries of running jobs. It passed the test, but was too late for the release and was not run on a real cluster.

**Test.** "the interval grows if a scan runs during each refused attempt" in `sdk/typescript/test/stored-edit-retries.test.ts`, expected to fail.

**Outcome.** Fixed in 0.4.0: a scan keeps the intervals of the documents that have a running attempt. The test passes as an ordinary one. The upload was not measured again.
