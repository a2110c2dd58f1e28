# A repeated restore from the archive copies its own copies

**Found by** the work on the archive's proof of coverage.

**Symptom.** A second `restore --prefix P --add-prefix P/restored/` without `--at-time` also creates `P/restored/P/restored/ID`. Nothing is lost.

**Cause.** The first run's copies are documents under the prefix.

**Still open.** No fix was built. Skipping every ID under the added prefix would silently omit other documents there.

**Test.** `TestRepeatedRestoreUnderItsOwnPrefixRestoresNoCopy`, which is expected to fail.
