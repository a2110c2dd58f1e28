# A resumed Go session ends with `already_applied`

**Found by** a model acting as an independent tester.

**Symptom.** A checkpoint of 400 edits was resumed a second time, and one call of `Config.Token` failed. The session ended with `ErrOutcomeUnknown`, although the document had no snapshot (GO-4, GO-7). Nothing was doubled.

**Cause.** `runLogSearch` took any error of `ReadAll` for an empty log, and a request does not retry a token error.

**Fix.** The search repeats the read with a backoff until a node refuses it for good, and reports each failure to `OnRetry`.

**Test.** `TestLogSearchRetriesAfterATokenError` in `client/resume_test.go`.
