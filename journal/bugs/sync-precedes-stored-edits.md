# A provider was synced before it had read its store

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** After a reload, a synced editor showed a paragraph that a stored edit had replaced, and text typed into it was then deleted.
An application that inserts a template into an empty document stored it twice.

**Cause.** `isSynced` and the pages waited only for the session. A claim of the store can take longer, and takes 1 s beside a tab with unsaved edits.

**Fix.** Both also wait until the provider has the stored edits, and the `Y.Doc` gets them in the transaction of the pages.

**Cost.** A document appears after the claim: 1 s later beside such a tab. If the store hangs, it appears after 15 s with a `store_failed` warning, and without the stored edits.

**Test.** "a provider syncs to … only after it has read its store" in `sdk/typescript/test/yjs-synced.test.ts`.
