# `doc.gc = false` was ignored after the provider's creation

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** A program set `gc` one line after it created the provider. The node erased the deleted text, and a saved `Y.snapshot` version became empty (YWS-10).

**Cause.** The provider read `doc.gc` only in its constructor.

**Fix.** It reads it after each transaction. At the first `false` it opens the document again with `keepDeleted`, before it sends that transaction's changes.

**Cost.** Such a provider is not synced for one more round trip.

**Test.** "keeps versions if gc becomes false" in `sdk/typescript/test/yjs.test.ts`.
