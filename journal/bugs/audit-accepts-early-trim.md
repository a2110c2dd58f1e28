# The audit accepted `already_applied` too early, and ran only with tokens

**Found by** a model that compared the tests with those of 6312968.

**Symptom.** The checker accepted a window of 4 receipts once any 32,768 edits had followed, if one attempt of the retried edit had `known_seq`. `go test ./test/audit` had no run without tokens.

**Cause.** The rule only approximated [the documented one](../../docs/reference/requests.md#size), and the run with tokens had replaced the other.

**Fix.** The checker replays the windows. A trim needs `known_seq` on each of the client's edits, and a growth of other such windows by 32,768 after its last edit and before the refusal. Both runs exist.

**Cost.** One more run of about 80 s.

**Tests.** `TestOnlyAPastClientWithKnownSeqHasATrimmedWindow`, of whose 13 cases the earlier rule fails 9. `TestPromisesHoldUnderFaults` and `TestPromisesHoldUnderFaultsWithTokens`.
