# After an offline reload, typing went into an old state of the draft and was deleted

## Who found it

A model acting as an independent tester. It was a regression from [an earlier fix](stored-yjs-updates-before-history.md), and was never released.

## How it showed

In Tiptap, a user typed a line into a new note while offline, and made it a heading. After a reload the editor showed the line as a
paragraph. What the user added to it was deleted at the sync, and `isSaved` was true.

## Cause

Before the sync, the provider applied a stored queue only up to its first deletion. That prefix is a state that the user has left.

## Fix

A deletion of content that the stored queues themselves insert no longer waits, so a draft appears whole. If some updates must still
wait, a queue is held back entirely when they delete any of the content that it would show.

A cache that was written before the offline edits had the same effect: it showed saved content that a waiting update deletes. A queue now stores a hash
of its author's last state vector, and applies at once if the cache and its insertions together have that hash. The state vector itself was
rejected, because it grows with every client that has ever written, and each stored batch carries the metadata.

## Cost

One hash of the state vector for each stored update. In Chromium, a keystroke takes 1.1 ms instead of 0.5 with 1,000 past authors, and 16 instead of 6.9 with 20,000 (one run each).

## Still open

A cache that also lacks some saved content still shows what a waiting update deletes, as does any cache with a queue of a released library. Text that is
typed into that content before the sync is deleted with it, as it is when another user deletes it concurrently. Applying such deletions at once is the
earlier bug: an editor then finds a parent empty, and deletes saved content without any user's action.

## Test

In `sdk/typescript/test/yjs-restored.test.ts`: "an offline page shows the last state of a draft", and the three tests after it.
The expected failure is "a cache lacks saved content from before a stored deletion" in `yjs-known-issues.test.ts`.

## Outcome in 0.4.0

Neither showing the deletion nor hiding it is safe, so the provider now says that typing is not: `state.isEditable` is false while a waiting update deletes content that the `Y.Doc` shows,
and while a cache has not been compared with the store. A provider cannot veto a Yjs transaction, so this protects only an editor that honours the field, as the examples do.

Three wider rules were rejected. Read-only until the first sync ends offline editing. Read-only while the `Y.Doc` has pending structs, or while a queue is stuck after a restore, could last for ever.
And counting the store of each subdocument would take the focus from the root editor whenever one loads.

The expected failure typed without asking. `yjs-editable.test.ts` replaces it: the same cache is never editable before the sync, and over 60 seeded caches everything that is typed with permission is kept.
