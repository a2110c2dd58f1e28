# A reloaded subdocument lacked its own unsaved edits

**Found by** a model acting as an independent tester, in Chromium.

**Symptom.** A page edited a subdocument, unloaded it and loaded it again before the ack. The new instance was synced and empty in 17 of 20 runs, and an application
that then created its missing body overwrote the draft in 8. Offline, it showed an older stored draft, and what was typed into that was deleted at the sync.

**Cause.** The unloaded instance keeps its session and its queue in the store until it is saved. The new instance could therefore get those edits from neither.

**Fix.** The new instance takes the unsaved updates of each earlier one as it takes a stored queue, names that queue in its own, and then accepts only their author's tokens.
The earlier one keeps sending. Waiting for it instead would never end offline, or after a refusal.

The first version copied the whole earlier `Y.Doc`. A second model tester showed that the next keystroke then stored all of it, which lost that keystroke at a quota or an unload.
It also copied objects that the application had modified, kept every viewed instance, and showed a refused draft to the next user.
That tester found three more ways to lose such edits: a move in one transaction, a move of the same instance, and [`disconnect`](disconnect-forgets-unloaded-subdocument.md). The first two are fixed.

A third model tester lost a draft that was moved in the transaction that added it, or by inserting before deleting, and got repeated IDs from a moved instance.
It also saw `isSaved` after the unload of a restored draft. A fourth lost a nested draft in such a move and an edit whose own observer moved it, and had one sent as the next user's. These are fixed too (`yjs-moved-subdocuments.test.ts`). Changes after `disconnect` are only in the `Y.Doc`, as
documented, so destroying it before `connect` discards them.

**Cost.** Both instances may send the unsaved changes, so the log can have them twice until a compaction. The content is the same.
The fix caused three bugs: [quadratic memory](subdocument-reloads-take-quadratic-memory.md), [a wrong author](subdocument-edit-has-previous-author.md) and [a blocked draft](refused-value-blocks-next-subdocument.md).

**Test.** "a subdocument that is loaded again" in `sdk/typescript/test/yjs-synced.test.ts`, and the tests of moves and reloads in `yjs-nested-changes.test.ts`.
