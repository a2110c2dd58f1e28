# Typing in a reloaded subdocument was stored as the previous user's (partly open)

**Found by** a model that tested [the fix for reloaded subdocuments](bug-reloaded-subdocument-lacks-edits.md), which caused it.

**Symptom.** A subdocument had an unsaved draft of one user. A second user took over the provider, reloaded or moved the subdocument, and typed. The store gave that typing to the first user, whose client later sent it (SAVED-4).

**Cause.** The new instance holds the draft, so its session accepts only the first user's tokens. That subject was also the author of the instance's own queue.

**Fix.** The inherited subject is only a presumption for that queue. The first token names its author, even if the session then refuses the token. If `getToken` fails at the first edit, the presumption is final,
[as in any session](bug-stored-edit-sent-as-next-user.md). A later instance takes those changes only for their author.

The opposite mistake showed in the tests: when the second user moved the instance itself, its new session stored the first user's draft as the second's. It now keeps the first user's subject.

**Still open.** If the instance starts with the first user's content, because it is the same `Y.Doc` or a copy, its queue has the changes of both users, and a queue has one author.
The presumption would give the draft to the second user, so it is not made, and later typing is the first user's. That also holds for a root document whose session stays open. A new provider and `Y.Doc` for each user avoid it.

**Cost.** Such an instance asks for a token at its first edit, if it has had none. While either user's changes are unsaved, the other's instance of that subdocument can get `permission_denied`.

**Test.** `sdk/typescript/test/yjs-subdocument-authors.test.ts`. "the next user types in an instance that has the previous user's changes" is expected to fail.
