# A restore of an expired time gave the revived history's state

**Found by** the archive's model, with seeds 1404 and 1462. The model first accepted that state, and an independent test judged it wrong.

**Symptom.** A revival discarded an archived edit. After that history had expired, a restore of a time at which the document had the edit succeeded without it.

**Cause.** The revived history repeats the survivor's log, which seemed to cover the time.

**Fix.** If the archive has no object of a history that the revived one names as its ancestor, a time before the first base fails as expired.

**Cost.** Such times fail even if the revival discarded nothing. They are older than `history_retention`.

**Test.** `TestRestoreOfATimeInAnExpiredHistoryFailsAfterARevival`.

## Still open

A history whose survivor had no mark names no ancestor, and nothing then tells of the discarded edit. Seed 1404 now passes a strict model, and seed 1462 does not. Failing every time before a revived history's first base would also
refuse right states within the retention, so a fix needs the time of the revival. `TestRestoreOfAnExpiredHistoryFailsIfItsSurvivorHadNoMark` is expected to fail, and the model keeps its exception.
