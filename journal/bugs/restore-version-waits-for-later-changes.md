# restoreVersion did not finish while its caller typed, or after a refused change

**Found by** an independent test of [the earlier fix](restore-version-is-not-tied-to-its-call.md), which had caused both. No release has them.

**Symptom.** With a key every 80 ms and a round trip of 200 ms, the call had stored nothing after 12 s. After a refused change inside the text to restore, it rejected with `missing_yjs_dependency`, and the editor stayed unsaved.

**Cause.** It waited for `isSaved`, which also covers changes after the call. After a refusal it sent the revert alone, whose copies can have the refused insertions as their origins.

**Fix.** It waits only for the updates that are queued at the sync. If those are refused, the edit also has their IDs, without the content that the revert deletes.

**Cost.** One more read of the document after a refusal.

**Test.** "a restore does not wait for changes that follow its call" and "a restore reverts a refused change inside the restored text".
