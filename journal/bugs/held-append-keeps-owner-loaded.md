# A full disk kept owners loaded, and its replicas caught up late

**Found by** an independent test of [the rules for loaded replicas](../decisions/memory-of-loaded-replicas.md).

**Symptom.** One of three disks was full, and 12,000 documents got three edits each. Their owner stayed at 83 to 91% of its capacity, where it limits other work, and in the simulator it never closed them.
After the disk had space again, status counted under-replicated documents for 43 to 62 s. Release 0.4.0 needed 5 s in the case that took 43 s, because it kept all owners loaded.

**Cause.** An owner repeats a held append every 250 ms, which reads its log, and each read kept the replica loaded for 250 ms. The earlier test gave each document one edit, and a new owner holds no small append.
A document that did close caught up only in a pass of the comparison, and those back off to 30 s.

**Fix.** The repetition of a held append does not count as work for a request. The comparison watches the low disks that it waits for, and starts a pass when their pressure falls.

The owner then stayed at or below 72%, and the 43 s became 9. The 62 s became only 55, probably because the sweeps' share of `memory_mb = 208` paces 12,000 documents. Each figure is one run.

**Cost.** One check a second while such a disk is low, and one pass for each step by which its pressure falls.

**Test.** `TestFollowerOfAClosedDocumentCatchesUpSoonAfterItsDiskHasSpace`, which fails without either change.
