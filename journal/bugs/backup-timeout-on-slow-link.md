# Backups and restores timed out on a slow link

**Found by** a model acting as an independent tester.

**Symptom.** At 1 Mbit/s to the admin port, both commands failed after 158 s with none of 40 documents of 1 MB finished.

**Cause.** Each call had a fixed timeout, and the 32 MiB that are in progress share the link.

**Fix.** The timeout starts again whenever any call receives a byte. The command cannot see an upload's progress behind the buffers of sockets and proxies,
so it adds 1 s for each 100 kB of unanswered requests. Interim responses from the node would show that progress, but not every proxy passes them on.

A second model tester found that a slow restore gave up a document at its first retryable error, because the upload had used the 15 s for retries. As for a read, that time no longer counts.

**Cost.** A restore notices a frozen node later: after 8 minutes with 32 MiB in progress, and after 25 with one document of 128 MiB. Below 0.8 Mbit/s, it needs a lower `--concurrency`.

**Tests.** `TestRestoreIsRepeatedAfterALongUploadFails`, `TestBulkCallOutlastsASlowDownload`, `TestBulkCallOutlastsABufferedUpload` and `TestBulkCallEndsWhenTheNodeIsSilent`.
`TestLargeUploadNoticesASilentNodeAsSoonAsASmallOne` shows the cost, and is expected to fail. A probe over a second connection would remove it, but shares the saturated link. It has not been built.
