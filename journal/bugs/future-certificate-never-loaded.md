# A certificate that was installed before its `NotBefore` was never loaded

**Found by** a model acting as an independent tester.

**Symptom.** A renewed certificate became valid 8 s after its installation. The node kept the old one, and was cut off when that expired (SEC-9).

**Cause.** A failed reload was repeated only after a read error, or for missing token keys.

**Fix.** It is also repeated after a failed verification.

**Cost.** Such a file logs an error, and empties the cache of verified tokens, every 5 s.

**Test.** `TestCertificateIsLoadedOnceItBecomesValid` in `internal/node`.
