# Status omits half-restored documents (open)

**Found by** a model acting as an independent tester.

**Symptom.** After an interrupted `bivane restore`, two documents answered `unavailable`, while status counted none and showed no problem. Repeating the restore with the same file completes them.

**Cause.** From reading, the census looks only at voters, and not at whether a restore has ended.

**Fix.** None was tried.

**Test.** `TestStatusShowsAHalfRestoredDocument` is expected to fail.
