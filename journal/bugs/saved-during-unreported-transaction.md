# `waitSaved` resolved for a change that Yjs had not reported yet

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** A bot answered a remote change in an observer, awaited `waitSaved()` and closed. Its answer of 300 KB was lost in 4 of 4 runs (SAVED-1).
After an exception in a listener of `subdocs`, `isSaved` stayed true while no later change was sent.

**Cause.** Yjs reports a transaction only after it and all earlier ones have ended, and never after such an exception. The provider checked for that exception only after a transaction with changes.

**Fix.** `isSaved` is false while an unreported transaction has changes, and the check follows every transaction.

**Cost.** Reading the state scans the running transactions. This was not measured.

**Test.** The first tests in `sdk/typescript/test/yjs-nested-changes.test.ts`.
