# updateYDoc spread a format, invited a double change, and dropped subdocuments

**Found by** an independent test.

**Symptom.** A deletion across the end of a bold word made all later text bold. A lost response gave `timeout`, which is documented as safe to repeat. Text in a new subdocument was not stored.

**Cause.** Yjs disables a text's position cache when it integrates a format, but not for a root that gets its class afterwards. A provider whose application calls `getText` after the sync had that too.
A repetition runs the function again on content that has its result. Only the root's updates were recorded.

**Fix.** `guardRootFormats` covers both kinds of `Y.Doc`. A failure after the upload may have been stored is `outcome_unknown`, and not retryable. Subdocuments are uploaded after the root, under its label.

**Cost.** A change of the root and its subdocuments is several edits, and is not atomic.

**Test.** The last three tests of `sdk/typescript/test/version-restore.test.ts`.
