# With Yjs before 13.6.9, a provider dropped received edits

**Found by** a model acting as an independent tester. The comparison of content for ID conflicts caused it, so 6312968 is not affected.

**Symptom.** With Yjs 13.6.8, which the package accepts, a page lacked another user's edits while `isSynced` and `isSaved` were true. In Node, setting a map value ended the process.

**Cause.** The comparison used `ContentDoc` and `UpdateDecoderV1`, which Yjs exports only from 13.6.9. Its exception discarded the whole batch of received updates, as any other would have.

**Fix.** The comparison uses neither name. If it throws, the provider still applies the batch, and ends the session with `invalid_yjs_document`.

**Cost.** None is known. Nothing was measured.

**Tests.** `sdk/typescript/test/yjs-minimum-version.test.ts`, and "a value that cannot be compared ends the session and hides no received edit" in `yjs-saved.test.ts`.
