# `provision` needed the bucket's credentials

**Found by** an independent test.

**Symptom.** An inventory with an S3 `archive_url` was refused on the operator's machine. The systemd unit had no place for the credentials either.

**Cause.** Validation opened the store, which reads the environment.

**Fix.** The validation of another machine's configuration ignores missing variables. The unit reads `/etc/bivane/environment`.

**Cost.** None.

**Test.** `TestProvisionNeedsNoCredentialsOfABucket`. No test runs the unit.
