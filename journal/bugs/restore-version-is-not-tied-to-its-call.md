# restoreVersion deleted later text, doubled the document, or did nothing

**Found by** an independent test.

**Symptom.** After an outage it deleted text that was saved after the call. Two concurrent calls each inserted the content. With an edit still downloading, it resolved without a change.
It also left a divided emoji as two U+FFFD, and made `Y.PermanentUserData` throw. The demo's restore ran after its dialog had closed, and the guide's application offered no state from before a deletion or a restore.

**Cause.** It reverted whatever the `Y.Doc` had when the version arrived, as an ordinary update.

**Fix.** See [the decision](../decisions/restore-version.md). The revert also repairs divided pairs, and skips the registry of users. The demo passes its signal, and the guide's list includes short pauses and restores.

The first fix used a conditional edit, which a revert above 4 MiB cannot be. A restore that was called during such an upload still doubled the content. The owner now excludes restores of any size.

**Cost.** About three more round trips, and three more if the provider lacked an edit. The node merges the document for each restore. The transaction's origin is now the provider. A node of 0.4.0 refuses the call with `invalid_request`, because it does not know the counter's field. The library of 0.4.0 increments no counter, so nothing excludes its restores.

**Test.** `sdk/typescript/test/version-restore.test.ts`.
