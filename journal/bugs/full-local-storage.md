# The library's own copies filled localStorage, and the next edit was lost

**Found by** a model acting as an independent tester.

**Symptom.** Six offline pages in turn each left an unfinished write of 900 KB for another document. Those of the last two were lost, without a prompt or a warning.

**Cause.** A copy left `localStorage` only when its own document was claimed, and the prompt depended only on the size of the edits.

**Fix.** Each claim also moves the copies of other documents to the database. The copies are made before the unload, and the browser asks if one has failed.
An edit from a `pagehide` listener comes after that prompt, so it still needs free space in `localStorage` or a write that finishes in time.

**Cost.** A claim writes more, and the browser may show a prompt at an unload.

**Test.** "a page frees localStorage" and "the browser asks before an unload" in `sdk/typescript/test/indexeddb-store.test.ts`.
