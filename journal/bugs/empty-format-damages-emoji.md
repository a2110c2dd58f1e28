# A format without effect damaged an emoji in the local `Y.Doc`

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** After `text.format(0, 2, { bold: null })` on "a😀b", the `Y.Doc` has two U+FFFD while `isSaved` is true. The stored text is intact.

**Cause.** Yjs splits the item inside the pair, and overwrites both halves. The transaction has no changes, so the provider neither sends nor repairs anything.

**Fix.** After each transaction, the provider restores the pairs that it split and that Yjs has merged into one undeleted item again.

**Cost.** Two binary searches for each split. The time was not measured.

**Test.** "a format without effect ends inside a pair" in `sdk/typescript/test/yjs-undo.test.ts`.
