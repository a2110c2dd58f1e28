# A nested subdocument's draft was lost when its parent was moved during its own transaction

**Found by** a model acting as an independent tester.

**Symptom.** A transaction of a subdocument added a nested one with a draft, and an observer of that transaction moved the parent. `isSaved` became true, and the nested document was empty (SAVED-1).

**Cause.** The move destroys the parent's instance, which removes its listeners. Yjs reports added subdocuments only after the observers, so the provider never learned of the nested one.

**Fix.** The provider keeps the transactions that are running when a subdocument is unloaded. In a microtask, or when it is closed first, it treats each instance with content that they have added as an unloaded one.
Until then, such an instance makes `isSaved` false. That microtask also gives the parent's next instance the changes that followed the move.

Those nested instances took their parent's `clientID` without the guard of `client-ids.ts`, and so could repeat the IDs of an earlier instance. A destroyed parent now has a random ID until its transactions have ended.
Guarding them at the destruction was tried first, and missed those that are added after it.

**Cost.** None was measured. An instance that is still empty in that microtask is not tracked. Like a destroyed one, it is no longer part of the `Y.Doc`.

**Test.** "a nested draft is saved that is typed …" and "a nested subdocument that is replaced …" in `sdk/typescript/test/yjs-moved-subdocuments.test.ts`.
`yjs-subdocument-model.test.ts` runs seeded sequences of loads, unloads, moves and edits. 12 of 12 seeds failed without the fix.
