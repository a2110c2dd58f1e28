# Changes between disconnect and connect were lost or reordered, and counted as saved

**Found by** an independent test.

**Symptom.** A subdocument that was changed and unloaded after `disconnect()` lost the change. An undo in that period gave other clients another order of characters. `isSaved` was true in both cases.

**Cause.** The corrections of undo, and the watch on subdocuments, belonged to the session's binding. `connect()` then looked only at the instances that were still loaded.

**Fix.** `guardContent` installs every correction for the lifetime of a `Y.Doc`. One class, `UntrackedChanges`, watches the whole tree whenever the provider has no session, and holds each unloaded instance until `connect()` stores it.
Writing to the store during a disconnect was rejected: the manual promises that those changes are only in the `Y.Doc`, and Lexical never destroys a provider, so its queue would stay locked.

**Cost.** Such an instance stays in memory until `connect()`, and is stored whole.

**Test.** `sdk/typescript/test/yjs-disconnected.test.ts`, the last group of `yjs-subdocument-model.test.ts`, and `yjs-provider-model.test.ts`.
