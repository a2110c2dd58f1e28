# A version was 200 without its edits

**Found by** an independent test.

**Symptom.** `at_seq=S&after=S-1` returned a snapshot in place of edit S.

**Cause.** The owner said that its log has the version, and a snapshot committed before the gateway's read of that log.

**Fix.** The owner names its snapshot. If the page has another, the gateway asks the owner again, which then sends it to the archive.

**Cost.** One more round trip in that race. **Test.** `TestVersionKeepsItsEditsWhenASnapshotOvertakesTheRead`.
