# An edit after an unpaired high surrogate damaged the next character

## Who found it

A model acting as an independent tester. 6312968 has the local damage too, but reports no conflict.

## How it showed

A program inserted a string that was cut inside an emoji and followed by `…`, and deleted the half. The `Y.Doc` then had U+FFFD where the document has `…`,
and the provider reported `yjs_id_conflict`. An undo could also copy that U+FFFD into the stored text.

## Cause

When Yjs splits an item after any high surrogate, it overwrites the next code unit. The provider replaces the half only in a microtask, and not at all if it predates the provider.

## Fix

The provider also records the code unit after each unpaired high surrogate. Before the observers of a transaction run, it restores that code unit at each split,
and in the copy that an undo has just made. No item, ID or origin changes. Overwriting the half at once was not tried, because an editor is still comparing that text.

It records insertions before their observers run, and restores what an observer has split before Yjs encodes the update. In 7,000 histories, that changed one, from wrong to right.

A seeded comparison ran 2,000 histories of 25 steps for each row. The reference was Yjs 13.6.33 without a provider, with private-use characters in place of surrogates.
The table counts the histories that differed at any step, before and after the fix.

| History | `Y.Doc` differs from its updates | Updates differ from the reference |
|---|---|---|
| ASCII: differences, undo, two users | 0, 0 | 0, 0 |
| Emoji: differences, undo | 0, 0 | 32, 32 |
| The same, with two users and formatting | 0, 0 | 372, 372 |
| The same, with one user, and batched and nested edits | 0, 0 | 616, 616 |
| Unpaired high surrogates: edits | 905, 0 | 0, 0 |
| Differences | 799, 0 | 0, 0 |
| Nested differences | 794, 0 | 0, 0 |
| Batched and nested edits | 1,127, 0 | 278, 278 |
| Two users, halves that predate the provider | 841, 0 | 0, 0 |
| Undo | 435, 0 | 311, 76 |
| Undo, halves that predate the provider | 1,578, 1 | 787, 91 |
| Undo, differences | 388, 1 | 324, 104 |
| Undo, differences, two users, formatting | 77, 0 | 272, 230 |
| Undo, batched and nested differences | 498, 0 | 742, 614 |

Without unpaired surrogates, every text was identical before and after. No history failed earlier, or only with the fix. The first difference was always a character
in place of U+FFFD, or the reference's text. In one history whose stored text was already wrong, the damaged `Y.Doc` had equalled the reference by chance at one step.
It now equals the stored text, which is unchanged.

## Cost

Each transaction does one binary search for each item that it has split or inserted, and for each inserted run of surrogates. The time was not measured.

## Still open

If the transaction that inserts the half also splits the item after it, the next character is stored as U+FFFD.
Yjs overwrites it before the provider records it. Within one transaction [no listener can prevent that](batched-differences-corrupt-emoji.md).
The remaining failures in the table occur without the fix too, and were not classified.

## Test

In `sdk/typescript/test/yjs-undo.test.ts`, "an unpaired high surrogate is inserted and deleted in one task" and the three tests after it.
In `yjs-saved.test.ts`, "the deletion of an unpaired high surrogate causes no ID conflict".
"an observer deletes the unpaired high surrogate that its transaction has inserted" covers observers.
"an unpaired high surrogate is deleted before its transaction ends" is expected to fail.

## Outcome

Fixed by [the surrogate guard](../decisions/surrogate-guard.md), which prevents the split. The test passes.
