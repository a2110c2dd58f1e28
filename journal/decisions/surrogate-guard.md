# Preventing the split of a surrogate pair

**Problem.** Editors send the shortest difference in UTF-16 code units, which often ends between the halves of an emoji. Yjs then overwrites both halves with U+FFFD. The provider repaired that
afterwards, by remembering every surrogate and rewriting items behind the back of Yjs. Five bugs stayed open, and two attempts to fix them caused worse ones.

| option | result |
|---|---|
| No defence | Typing 😁 before 👍 in Lexical destroys both. |
| Repair after the transaction | 492 lines in four files. Nested undos, batched differences and concurrent edits still corrupted text: 9 cases were expected to fail. |
| Widen each operation to whole characters | Enough for formats. An editor's deletion and insertion are separate calls, so between them a half has no partner. |
| Widen, and store such a half as a placeholder | Chosen. Yjs never sees a boundary within a pair or an unpaired half, and the text keeps the editor's indexes. All 9 cases pass. |

An insertion or deletion whose two boundaries both divide pairs often has the same result one code unit away. The guard moves it there, so the neighbour keeps its IDs, and concurrent edits do not double it.
An earlier attempt did that by changing items after the transaction, which broke Lexical's caret. Moving the call's arguments does not.

The guard no longer makes the editor show U+FFFD for a half that stays unpaired. It remembers the half instead, so an emoji returns when the newline that divided it is deleted.

## A wrong guess

The correction of `Y.UndoManager`'s links looked like a part of the repair, and went with it. The three seeded undo tests then failed within their first 11 seeds, by dropping plain letters. Those are errors of Yjs
itself, which the provider had corrected only in a document with a divided pair. Instead of weakening the tests, the correction stayed, without its knowledge of pairs, and now applies to every undo that is not nested.
Splitting the copies alone was not enough: Yjs follows only the first item of a copy, so the stack item must name the copies too. The correction reads all items of the document at each undo.

## Cost

Each `insert` and `delete` looks up two or four code units, starting from the search markers of Yjs. `applyDelta` reads the text once more, and becomes separate calls only if it touches a surrogate.
