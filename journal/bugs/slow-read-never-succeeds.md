# A read that was slower than the snapshots never succeeded

**Found by** a model that tested [the deadline of reads](restarted-deadline.md), which had caused it.

**Symptom.** A snapshot of 16 MiB needed 14 s to reach a site, and the application wrote one every 6 s. All 18 attempts to read the document there got 503, for 84 s.

**Cause.** A read is refused at its deadline, and its retry should join the transfer. But the retry is confirmed again, names a newer snapshot, and starts another transfer.

**Fix.** A node remembers the snapshot during whose transfer it refused a read. If a read reaches its deadline within two minutes of that and the snapshot has changed, it waits while chunks arrive, and is refused 4.7 s after the last.

Giving the retry the older snapshot would break I3: nothing shows that the request is a retry, and its sender may have seen later edits. Sending it as a first page with `more` only moves the problem to the second page. The older snapshot cannot be completed by edits either, because the newer one has replaced them. An early status 200 would turn a later failure into a truncated body.

**Cost.** Such a read misses the 5 s of I10, as every slow read did in the previous release. A refusal in time could not lead to a success.

**Test.** `TestRetryOfASlowReadSucceedsAfterANewSnapshot` and `TestRetryOfASlowReadIsRefusedOnceNoChunkArrives`. `TestSlowReadOfAReplacedSnapshotIsAnsweredWithinTheRequestTimeout` is expected to fail.

## Outcome

[One deadline](../decisions/one-deadline.md) has closed what was open here, and replaced the tests that were expected to fail.
