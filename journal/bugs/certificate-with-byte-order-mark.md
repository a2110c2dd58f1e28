# A certificate with a byte order mark was refused

**Found by** an independent test.

**Symptom.** A node refused such a `node.crt`, although it accepted such a `ca.crt`.

**Cause.** Key pairs and `--ca-file` were read without `pemfile`.

**Fix.** All go through `pemfile.ReadFile`.

**Cost.** None.

**Test.** `TestCertificatesAndKeysMayStartWithAByteOrderMark`.
