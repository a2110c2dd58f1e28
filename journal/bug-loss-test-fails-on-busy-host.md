# The test of lost documents fails on a busy host

**Found by** a model, when `TestLostDocumentsAreReportedAndThenRestoredOrDeleted` failed once at a load average of 150. **The second symptom is open.**

**Symptom.** With 12 copies on 2 cores, 17 of 48 runs failed.

- In 4, both documents were unavailable, but `unreachable_documents` stayed at 1.
- In 13, `bivane revive` counted 41 to 398 groups that are undecided or do not serve instead of 2, or exceeded the test's 2 minutes.

**Cause.** The test killed the holders of one document, and assumed that they held the other too. The metrics of the first symptom say that the other kept a voter.
The cause of the second is unconfirmed: the test does not print the command's findings. It revives up to 1,024 groups at once, on nodes that had about 3% of a core each.

**Fix.** If the documents' replicas differ, the test first moves both. Three runs with a forced move passed. In 20 more runs on 2 cores the replicas never differed, and 15 had the second symptom.

**Cost.** None.
