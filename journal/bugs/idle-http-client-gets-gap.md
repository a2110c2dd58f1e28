# An idle HTTP client was told to start again

**Found by** a model acting as an independent tester.

**Symptom.** After 17,000 other appends, an HTTP client's fourth edit got `client_seq_gap` with `next_client_seq` 1, although its first three were stored.

**Cause.** Its window had expired, and only a session can set `is_first_unacknowledged`, which resumes one.

**Fix.** [The window no longer expires](expired-client-applied-twice.md). Setting the flag for HTTP was rejected: of two concurrent appends, the later could start the window, and the earlier would get `already_applied` without being stored. A client that disk format 3 forgot beyond recovery therefore gets `client_expired`, and no longer a false gap.

**Cost.** That of [keeping the windows](expired-client-applied-twice.md).

**Test.** `TestNamedClientIsNeverForgotten` and `TestClientThatWasForgottenAndCompactedNeedsARecentKnownSeq`.
