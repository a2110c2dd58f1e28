# A room loaded its document without the memory budget

**Found by** an independent test, which repeated `TestMemoryBudgetRefusesALargeDocument` after one failure. It failed in 1 of about 9,500 runs.

**Symptom.** A node without free memory sometimes opened a Yjs document of up to 4 MiB, instead of closing its client with 1013. 0.4.0 has the same code.

**Cause.** The room compared its seq with that of its copy of the head, which has none. So it counted as loaded once it had handled the head, and got the allowance of an open document
if the first page arrived in a later batch. The first guess was that the test's append still held memory. It held none in over 15,000 runs, including the failed one.

**Fix.** A room has the allowance only once it is loaded or the budget has admitted a page. The rest of an admitted load keeps it, so that a large document is not refused at its last small page.

**Cost.** A full node refuses those opens too.

**Tests.** `TestMemoryBudgetRefusesALargeDocument` now also delays the page. `TestRoomOfAFullNodeFinishesOnlyAnAdmittedLoadUpToMaxUnadmittedBytes` replaces a test that required such a load.
