# `disconnect` forgets the unsaved changes of an unloaded subdocument

**Found by** a model acting as an independent tester.

**Symptom.** A page edits a subdocument offline, unloads it, and calls `disconnect` and `connect`. `isSaved` then becomes true without that edit.
With a store, the client still sends it in the background. Without one it was lost.

**Cause.** `disconnect` closes the session of the unloaded instance, and `connect` finds only those that are in the `Y.Doc`.

**First attempt.** `connect` opened a new session for each such instance. Two model testers showed that this stored all of its content again, sent it as the next user's,
reported false ID conflicts, and kept a provider from ever syncing after an instance had failed. Limiting it to clients without a store left the last three, so it was undone.

**Fix.** If the client has no store, `disconnect` leaves the session of such an instance open until it is saved or the provider is destroyed. It counts in `state`, and passes its changes to later instances.
It is the same session, so it sends nothing else again. If it has had no token, it takes the subject of the root's session.

**Still open.** With a store, `isSaved` can be true before the background has sent the edit. Keeping that session too would show a stored draft to the user of the next `connect`.
An instance that has already reported an error or a refusal is closed too, so that `connect` starts without that error. Without a store, that discards its changes.
Another model tester found that a `connect` in a `status` listener bypasses the fix, because it runs before `disconnect` has retained the instance. No fix was tried for that.

**Cost.** A client without a store may send edits after `disconnect`, as one with a store does. If that session then fails, `state.error` reports it after `connect`, until a later instance saves its changes or the provider disconnects again.

**Test.** "a provider reconnects after it has unloaded an unsaved subdocument" in `sdk/typescript/test/yjs-moved-subdocuments.test.ts`, and the sequences with reconnects in `yjs-subdocument-model.test.ts`.
"a provider with a store reconnects after it has unloaded an unsaved subdocument" in `yjs-known-issues.test.ts` is expected to fail, as is its case with a status listener.

## Outcome

Fixed by [a fixed subject and one hand-over](../decisions/store-hand-over.md).
