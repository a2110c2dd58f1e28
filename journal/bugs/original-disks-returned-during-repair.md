# The runbook returned the next original disk during a repair

**Found by** a model acting as an independent tester, on real processes.

**Symptom.** A cluster had `replicas = 5`, four remaining failure domains, `transfer_mbit = 8` and ten documents of 8 MB. Two nodes ran on refilled temporary disks.
After [returning their original disks](../../docs/operations/disaster-recovery.md#return-the-original-disks) one at a time, 6 to 8 documents were unavailable in three runs, until step 3 restored them.

**Cause.** Step 2 took a count of under-replicated splits that had not fallen for 30 s as the end of the repair.
A document with four voters counts as under-replicated before, during and after its refill.

**Fix.** While no split is unavailable, step 2 also waits until the next node is `safe_to_stop`.

**Cost.** The procedure takes longer: 18 s more in this case.

**Test.** Only the runbook changed. `TestSafeToStopShowsTheEndOfARefillWhileAFailureDomainIsMissing` checks the signal that it now waits for.
On real processes, all ten documents were writable afterwards in two runs with the added wait,
and six were unavailable in a run of the same build without it.
