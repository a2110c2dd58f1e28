# `disconnect` forgets the unsaved changes of an unloaded subdocument (open)

**Found by** a model acting as an independent tester.

**Symptom.** A page edits a subdocument offline, unloads it, and calls `disconnect` and `connect`. `isSaved` then becomes true without that edit.
With a store, the client still sends it in the background. Without one it is lost.

**Cause.** `disconnect` closes the session of the unloaded instance, and `connect` finds only those that are in the `Y.Doc`.

**Attempt.** `connect` opened a new session for each such instance. Two model testers showed that this stored all of its content again, sent it as the next user's,
reported false ID conflicts, and kept a provider from ever syncing after an instance had failed. Limiting it to clients without a store left the last three, so it was undone.

**Test.** "a provider reconnects after it has unloaded an unsaved subdocument" in `sdk/typescript/test/yjs-moved-subdocuments.test.ts` is expected to fail.
