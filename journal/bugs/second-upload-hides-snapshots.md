# After 256 uploads a version had bytes that nobody wrote

**Found by** an independent test.

**Symptom.** A version was 200 with a wrong snapshot, got 503 for ever, or never ended. A restore had an earlier snapshot, or a nil dereference.

**Cause.** Replicas discard replaced snapshots and their parts once the archive has them. The second upload of the log lacked those, and readers preferred its larger segments.
They joined whatever parts they found. The expiry then deleted the segments that had the snapshots.

**Fix.** The second upload starts after the last snapshot. Readers take snapshots and parts from any segment that has them, and verify the size of each part. The expiry keeps every segment up to the last snapshot until a base replaces it.

The first version of the fix still took the end of a state from the large segment, and so included the next snapshot. The fixture of 0.4.0 showed that.

**Cost.** The edits between a snapshot's seq and its place in the log stay in small segments. Where 0.4.0 has expired the segments already, such a state fails.

**Tests.** `TestSecondUploadOfTheLogHidesNoReplacedSnapshot`, and the tests of `internal/operations/backup/archive_fixture_test.go`.
