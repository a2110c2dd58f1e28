# Edits that the browser's store could not hold or read were forgotten

**Found by** an independent test.

**Symptom.** With a full store, a replaced provider's edits were lost at a reload without a prompt, and the next provider's later edits could never be applied. With a database that did not open, a session was saved although `localStorage` held an edit.

**Cause.** Edits in the client's memory had no unload guard, and the next provider stored its own behind them. A failed claim counted as an empty store.

**Fix.** Such edits keep the guard of their queue, so the page copies them or prompts. A provider that takes them writes them to its own queue first. A failed claim is repeated, with `isSaved` false, while the document has a copy.
The copy is not sent alone, because the database may hold the batches before it.

**Cost.** The session's own edits overtake such a copy, as they do any store that fails.

**Test.** The last two tests of `sdk/typescript/test/indexeddb-store.test.ts`.
