# A refused subdocument left its provider unsaved for good

**Found by** a model acting as an independent tester, in Chromium. 6312968 has it too.

**Symptom.** `state.error` stayed set after a page had only loaded a subdocument that it may not open, after a deleted subdocument had been removed, and after a refused one had been loaded again with access (YJS-7).

**Cause.** A session that ended before its store was read counted as unsaved. An unloaded instance stayed until it was saved, which an ended session never is.

**Fix.** Only changes count. An unloaded instance that has failed is dropped once [a later one has saved its changes](reloaded-subdocument-lacks-edits.md), or if its document is deleted and it has no later instance.
Otherwise it stays an error, because its changes are not saved.

A second model tester showed that stored edits then went unreported if the refusal came first. They now count once the store has answered, unless they are known to be another user's.
A subdocument that one update adds and removes kept its error too, and is no longer opened.

**Cost.** After a refusal, `isSaved` can be true until the store has answered.

**Test.** The tests of refused and deleted subdocuments in `sdk/typescript/test/yjs-nested-changes.test.ts`.
