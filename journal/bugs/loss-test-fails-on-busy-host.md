# The test of lost documents fails on a busy host

**Found by** a model, when `TestLostDocumentsAreReportedAndThenRestoredOrDeleted` failed once at a load average of 150.

**Symptom.** With 12 copies on 2 cores, 17 of 48 runs failed.

- In 4, both documents were unavailable, but `unreachable_documents` stayed at 1.
- In 13, `bivane revive` counted 41 to 398 groups that are undecided or do not serve instead of 2, or exceeded the test's 2 minutes.

**Cause.** The test killed the holders of one document, and assumed that they held the other too. The metrics of the first symptom say that the other kept a voter.
In the second, every extra finding was a revived home shard whose repair had not finished. About 900 repairs shared nodes with a few percent of a core each,
but each had its own timeout of a minute, and was polled throughout by a request that the router retried.

**Fix.** If the documents' replicas differ, the test first moves both. Three runs with a forced move passed. In 20 more runs on 2 cores the replicas never differed, and 15 had the second symptom.
For that one, the timeout starts again whenever another revived group begins to serve, and at most 32 groups are polled at once. With 6 copies on 1 core, all 6 runs failed before and passed after.
The test still gives the command 2 minutes, which a slower host can exceed.

**Cost.** A group whose repair is stuck is reported a minute after the last successful revival at that node, instead of a minute after its own.

**Test.** `TestRevivalWaitsForItsRepairWhileOtherRevivalsFinish` fails without the fix.
