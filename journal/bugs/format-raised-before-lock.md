# A node that could not start still raised the disk format

**Found by** a model acting as an independent tester, by reading the code.

**Symptom.** A new binary that was started beside a running node of an earlier release exited with "in use by another process". The earlier release then refused its own directory at its next start.

**Cause.** The format file was rewritten before the directory was locked.

**Fix.** It is still checked first, so that an unsupported directory stays untouched, and written only under the lock.

**Cost.** None is known. Nothing was measured.

**Test.** `TestSecondProcessIsRefused`.
