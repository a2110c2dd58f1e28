# An edit was applied again as the profile's previous user's

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** Bob typed before his first token arrived, and left the page within 20 ms after it. His edit was applied, and Alice's next page applied it again as hers.

**Cause.** The store attributes an edit without a token to its last user. The session sent the edit while it was still writing Bob's subject, and the unload aborted that write.

**Fix.** Until the subject is written, an unload copies the last batch to `localStorage` with it. A crash makes no copy, so a queue with a generated client ID is also resent with `refuses_alias`,
unless its author is proven. Without that exception, a second model tester lost the stored edit of a session whose ID an impostor had taken.

**Cost.** A session keeps its last batch in memory until it has opened. After such a crash the queue stays the previous user's, as it does [without a token](failed-token-shows-previous-draft.md).

**Test.** "an edit stays its author's if the page … while it stores their subject" and "a stored edit continues its session's alias" in `sdk/typescript/test/stored-authors.test.ts`.
