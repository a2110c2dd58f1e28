# Typing in a subdocument is stored as the previous user's

**Found by** a model that tested [the fix for reloaded subdocuments](reloaded-subdocument-lacks-edits.md), which caused it.

**Symptom.** A subdocument has an unsaved draft of one user. A second user takes over the provider and types there, also after a reload or a move. The store gives that typing to the first user (SAVED-4).
If the second user moves the instance itself, the first user's draft is stored as the second's. A new provider and `Y.Doc` for each user avoid both.

**Cause.** The new instance holds the draft, so its session accepts only the first user's tokens. That subject is also the author of the instance's own queue, and a queue has one author.

**Attempt.** In 57e09f3e, the instance's first token named that author. A model tester showed in Chromium that a late sign-in then gave the first user's typing to the second, even with a new provider,
and that a hung `getToken` delayed the next open by 10 s. It was undone. Ending the presumption when the session ends was not tried.

**Test.** The two cases "the next user …" in `sdk/typescript/test/yjs-subdocument-authors.test.ts` are expected to fail.

## Outcome

Fixed by [a fixed subject and one hand-over](../decisions/store-hand-over.md).
