# `remove --lost` removed a running node whose certificate was rejected

**Found by** a model acting as an independent tester.

**Symptom.** A node ran with a certificate of another authority, as after a missed rotation. Status gave no `refusal` for it, and `remove --lost` removed it without `--force`.

**Cause.** Only a refusal after the TLS handshake counted as a sign that a node runs.

**Fix.** A dial that either end's TLS rejects counts too, and status gives the reason.

**Cost.** The peer is not authenticated, so a lost node needs `--force` if another TLS server has taken its address.

**Tests.** `TestTLSRejectionCountsAsARefusalUntilThePeerStops`, `TestDialFailures`.
