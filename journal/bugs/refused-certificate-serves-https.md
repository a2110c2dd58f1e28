# A certificate that a reload had refused served HTTPS

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** With one file as `cert_file` and `tls_cert_file`, an operator installed another node's certificate. The node logged that the previous ones stay in use, but every new client failed (SEC-9).

**Cause.** The HTTPS certificate was loaded whatever the check of the peer certificate had found.

**Fix.** If both files have the same content, they are replaced together or not at all.

**Cost.** An invalid `ca_file` then also delays the renewal for HTTPS.

**Test.** `TestRefusedPeerCertificateDoesNotServeHTTPS` in `internal/node`.
