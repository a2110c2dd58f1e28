# Concurrent edits doubled a saved emoji, or cancelled its deletion

## Who found it

A model acting as an independent tester. 6312968 has it too.

## How it showed

In two windows of the Lexical example, users inserted `😁` and `😀` before a saved `👍` at the same time. The document then had `👍` twice.
If one of them deleted the `👍` instead, it stayed.

## Cause

These emoji have one high surrogate, so the editor's shortest difference lies between the halves of `👍`. The provider inserted both
resulting pairs again, and each window gave the untouched `👍` new IDs.

## Fix

Before anything observes or encodes a local transaction, `change-shifting.ts` moves such an insertion or deletion one code unit to the left.
The text is the same, no pair is divided, and the neighbour keeps its IDs.

## Cost

One more pass over each local transaction of a `Y.Doc` that has surrogates. A transaction that an observer starts is not moved, because
a pending one may refer to its items. Its pairs are still inserted again.

## Test

"concurrent changes" in `sdk/typescript/test/yjs-undo.test.ts`, and the seeded histories there.
