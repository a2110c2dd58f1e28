# Queued native requests ran after their token had expired

**Found by** a model acting as an independent tester. No release has the bug.

**Symptom.** A client sent 4,000 reads and a deletion with a token that was valid for 3 s, and took the answers slowly. All succeeded, the deletion after 38 s.

**Cause.** [An attempt to keep reading such a connection](requests-stop-connection.md) checked each token on arrival, and then queued the request without a time limit.

**Fix.** The queue is removed. A request runs or is refused when it is read.

**Test.** `TestRequestBeyondTheCreditsIsRefusedAndNeverRuns` in `internal/gateway`.
