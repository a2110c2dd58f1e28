# A backup omitted documents at a site with two nodes

**Found by** a model that tested [the fix of concurrent cold reads](cold-read-collapse.md). The previous release has the bug too.

**Symptom.** A backup of 32 documents of 1 MiB, at a site with two nodes, no replica and links of 3 Mbit/s, omitted 9 and exited with status 1.

**Cause.** The queue was between the owner and the site's router. The router sent its gateway nothing meanwhile, so the gateway ended the transfer after 5 s.

**Fix.** A stream that waits for its own node's transfer sends a keepalive each second. If that transfer fails, the stream ends with its error.

That left one document omitted, with another error. The command's 15 s for retries included the time in the queue, so the first error after a long wait was final. Each attempt of a read now counts for at most 5 s.

**Cost.** One small call each second within the site, for each such stream.

**Test.** `TestBackupReadsWaitBehindTheRouterOfTheirSite` in `internal/node/fabric`, and `TestReadIsRepeatedAfterALongTransferFails` in `internal/operations/backup`.
