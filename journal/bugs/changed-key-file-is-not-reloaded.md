# A replaced key file was not loaded

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** A new token key was unreadable until a `chmod`, or had the old file's modification time. The old key stayed valid, and the new one got 401 (SEC-9).

**Cause.** A node compared only modification times, and recorded them after a failed read too.

**Fix.** It also compares inodes and status change times, for certificates too, and repeats a failed read.

**Cost.** While a file is missing or unreadable, the node logs an error every 5 s.

**Test.** `TestChangeOfAKeyFileIsDetectedWithoutANewModificationTime`.
