# One part of a backup looked like the whole

**Found by** a model acting as an independent tester.

**Symptom.** A file from `--part 1/2` verified and restored with the output of a complete backup.

**Cause.** The summary did not record the partition.

**Fix.** It does now, and `backup`, `--verify` and `restore` print it. For a file of an earlier release they say that it is unknown.
The exit status stays 0, because restoring the parts one by one is the documented procedure.

**Cost.** The backup format records the part.

**Test.** `TestVerifyAndRestoreNameThePartOfABackup`.
