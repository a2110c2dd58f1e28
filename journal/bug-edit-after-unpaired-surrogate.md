# An edit after an unpaired high surrogate damages the next character (open)

**Found by** a model acting as an independent tester. 6312968 has the local damage too, but reports no conflict.

**Symptom.** A program inserted a string that was cut inside an emoji and followed by `…`, and deleted the half. The `Y.Doc` then had U+FFFD where the document has `…`,
and the provider reported `yjs_id_conflict`. No stored text was lost.

**Cause.** When Yjs splits an item after any high surrogate, it overwrites the next code unit. The provider replaces the half only in a microtask, and not at all if it predates the provider.

No fix was tried. Overwriting the half within its own transaction may work, but changes text that an editor is still comparing.

**Test.** "an unpaired high surrogate is inserted and deleted in one task" in `sdk/typescript/test/yjs-undo.test.ts` is expected to fail.
