# A resumed Go session ends with `already_applied`

**Found by** a model acting as an independent tester.

**Symptom.** A checkpoint of 400 edits was resumed a second time, and one call of `Config.Token` failed. The session ended with `ErrOutcomeUnknown`, although the document had no snapshot (GO-4, GO-7). Nothing was doubled.

**Cause.** `runLogSearch` takes any error of `ReadAll` for an empty log, and a request does not retry a token error.

**Not fixed.** A trial change repeated the read with a backoff until a terminal protocol error. It passed the test, but was too late for the release and was not run on a real cluster.

**Test.** `TestLogSearchRetriesAfterATokenError` in `client/resume_test.go`, expected to fail.
