# A provider's state omitted a subdocument during a transaction

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** `waitSaved()` resolved at once in an observer of a subdocument. `waitSynced()` resolved while a nested subdocument was still empty.

**Cause.** The state visits only busy subdocuments, and one became busy after its observers had run. Yjs reports a loaded subdocument even later, after the state was published.

**Fix.** A subdocument is busy from the start of a transaction to the end of its cleanup. A transaction that has loaded a subdocument makes `isSynced` false.

**Cost.** One more listener for each subdocument. With [the wait for the store](sync-precedes-stored-edits.md), a page with 700 subdocuments loads in 7.8 to 10.3 s instead of 5.0 to 6.7 s on shared cores.

**Test.** The last two tests in `sdk/typescript/test/yjs-synced.test.ts`.
