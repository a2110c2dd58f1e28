# A browser repeated a snapshot, and its first copy overwrote a later one

**Found by** a model acting as an independent tester.

**Symptom.** A snapshot's connection broke while a node with slow links forwarded it. The call succeeded, as did a correction for the same seq. A later read returned the first snapshot (I11).

**Cause.** Chromium resends a request whose reused connection closes, and `fetch` reports nothing. The copy had `is_retry=false`, so it did not raise the fence count.

**Fix.** The TypeScript library sends `is_retry=true` with every attempt of a snapshot.

**Cost.** Concurrent snapshots and moves of one document fence each other and are retried. Twenty snapshots at once took 3.1 s instead of 0.13.

**Still open.** A second model tester showed that periodic snapshots starve any snapshot or manual move that takes longer than their period. With a period of 2 s, 1 MB at 4 Mbit/s timed out, and
with 250 ms, moves did. The fix was kept, because the old bug lost an acknowledged snapshot. Raising the count only for an overwrite of the same seq was not tried.

**Test.** `sdk/typescript/test/repeated-snapshot.test.ts`. Its "the slower snapshot succeeds" is expected to fail.
