# A distant site could rarely read a Yjs document in which a job replaced values

**Found by** a model acting as an independent tester.

**Symptom.** A job in Paris replaced a map value about 50 times a second. In New York, 104 of 141 reads got "another snapshot was written during each of 3 attempts".

**Cause.** The reader's node had to erase deleted content with a snapshot of its own. The job's node compacts after each replacement, and won nearly every race.

**Fix.** An erasure also succeeds if its last attempt has read a newer snapshot of the same history that reaches the `seq` which the read saw. All text that was deleted before the read is
then gone. As before, the answer may hold edits that arrived during the read. In the tester's script, 60 of 60 reads succeeded (one run).

**Cost.** None is added. Such a read may still make three attempts, and up to 1.3 s passed between two answers, including the script's pause of 0.3 s.

**Explicit compactions** lost the same race, and 67 of 86 failed in New York. One that loses three times now succeeds under the same condition, and reports the other node's snapshot.

**Tests.** `TestReadAcceptsAConcurrentSnapshotOnlyIfItCoversTheReadVersion`, `TestCompactionSucceedsBesideConcurrentSnapshots` and `TestCompactionFailsIfNoConcurrentSnapshotCoversItsEdits`.
