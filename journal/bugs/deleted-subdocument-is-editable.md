# A provider was editable or saved without proof

**Found by** an independent test, and by a review of the journal.

**Symptom.** A deleted subdocument was editable, and its changes went nowhere. So was a deleted root after `disconnect()`. A refused subdocument was saved before its store had answered.
After a store had hung for 15 s, the document was editable although a stored edit could still delete what was typed.

**Cause.** `isEditable` followed `state.error`, which a subdocument sets only after a change. The end of a session, and the timeout of a claim, both counted as an answer of the store.

**Fix.** `losesTyping` covers a deleted document and a subdocument that cannot be opened. `Persistence.isReading` holds until the store has really answered, and both flags use it.

**Cost.** One deleted subdocument makes the provider read-only until it is unloaded. So does a store that hangs, until it answers.

**Test.** "a deleted subdocument is not editable" in `yjs-disconnected.test.ts`, "while its store hangs" in `yjs-editable.test.ts`, and "is saved once its store is read" in `yjs-nested-changes.test.ts`.
The last one had asserted that the state is saved before the answer.
