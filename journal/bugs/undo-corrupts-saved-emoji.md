# An undo turned a saved emoji into U+FFFD

## Who found it

A model acting as an independent tester. 6312968 has it too.

## How it showed

In the Lexical example, a user inserted `😁😁` and then `😀` before a saved `👍`, and undid both. The document then had `😁` between two U+FFFD.

## Cause

The editor's difference divides surrogate pairs, and the provider joins them under new IDs. An undo restored halves, which were joined again.
Nothing linked the new pair to the earlier step, whose undo therefore left it between two restored halves. A join could also become an
undo step of its own, and lie on the wrong side of deleted text.

## Fix

The provider records its joins, and inserts each pair between its halves. Before an undo or a redo, `JoinHistory` merges a join into the step
that caused it, and adds the present IDs of a step's text to that step. Restored halves with another author's text between them are joined too.

That alone put text in a wrong order in about 1 of 2,000 histories that restore a deleted paragraph, because Yjs assumes that a restored copy is
one item next to its original. `redone-links.ts` corrects those links for the duration of the undo.

Replacing a single high surrogate also destroyed the character after it. That is fixed too.

A seeded comparison with Yjs 13.6.33 ran 8,000 histories of 30 steps for each row. None failed earlier or worse than before.

| History | U+FFFD or diverged, before | After | Other wrong text, before | After |
|---|---|---|---|---|
| Edits, undo and redo | 18 | 0 | 2,370 | 7 |
| With formatting, and several edits in a step | 64 | 0 | 3,128 | 3 |
| With deletion of the paragraph | 35 | 0 | 2,362 | 235 |
| The same, after a first join | 35 | 0 | 2,362 | 0 |
| With edits that the undo manager does not track | 192 | 0 | not checked | not checked |
| The same, with `captureTimeout: 0` | 4,414 | 0 | not checked | not checked |

Until its first join the provider leaves `Y.UndoManager` alone. That makes errors of the remaining kind with ASCII text too.

## Cost

After a join, each undo scans the `Y.Doc`: 25 ms instead of 17 ms with 100,000 items. An observer that encodes the `Y.Doc` during such an undo may
get U+FFFD for a pair, which Yjs merges again before the `update` event.

## Still open

An undo within another transaction or an observer is not corrected. In the case above, a second undo within `doc.transact` still leaves `😁` between
two U+FFFD, and one in an observer leaves an extra `😁`.

An attempt also corrected the stack for transactions that start during another one's cleanup. It fixed the observer's case, but the seeded histories
then failed, so it was dropped. Within another transaction, Yjs emits no event before the undo.

## Test

`sdk/typescript/test/yjs-undo.test.ts`. Both cases of "a nested undo restores emoji" are expected to fail.

## Outcome

Fixed by [the surrogate guard](../decisions/surrogate-guard.md), which prevents the split. The test passes.
