# restoreVersion deleted later text, doubled the document, or did nothing

**Found by** an independent test.

**Symptom.** After an outage it deleted text that was saved after the call. Two concurrent calls each inserted the content. With an edit still downloading, it resolved without a change.
It also left a divided emoji as two U+FFFD, and made `Y.PermanentUserData` throw. The demo's restore ran after its dialog had closed, and the guide's application offered no state from before a deletion or a restore.

**Cause.** It reverted whatever the `Y.Doc` had when the version arrived, as an ordinary update.

**Fix.** See [the decision](../decisions/restore-version.md). The revert also repairs divided pairs, and skips the registry of users. The demo passes its signal, and the guide's list includes short pauses and restores.

**Cost.** About three more round trips, and three more if the provider lacked an edit. The transaction's origin is now the provider.

**Still open.** A revert above 4 MiB, or one above 64 KiB that other edits have preceded three times, is an upload, which has no condition. An empty conditional edit announces it,
which a restore that is called between the two does not see.

**Test.** `sdk/typescript/test/version-restore.test.ts`.
