# A format without effect damages an emoji in the local `Y.Doc` (open)

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** After `text.format(0, 2, { bold: null })` on "a😀b", the `Y.Doc` has two U+FFFD while `isSaved` is true. The stored text is intact.

**Cause.** Yjs splits the item inside the pair, and overwrites both halves. The transaction has no changes, so the provider neither sends nor repairs anything. No fix was tried.

**Test.** "a format without effect ends inside a pair" in `sdk/typescript/test/yjs-undo.test.ts` is expected to fail.
