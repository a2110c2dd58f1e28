# Concurrent edits doubled a saved emoji, or cancelled its deletion

## Who found it

A model acting as an independent tester. 6312968 has it too.

## How it showed

In two windows of the Lexical example, users inserted `😁` and `😀` before a saved `👍` at the same time. The document then had `👍` twice.
If one of them deleted the `👍` instead, it stayed.

## Cause

These emoji have one high surrogate, so the editor's shortest difference lies between the halves of `👍`. The provider inserted both
resulting pairs again, and each window gave the untouched `👍` new IDs.

## The attempt

Before anything observed a local transaction, the provider moved such an insertion or deletion one code unit to the left, so that the neighbour kept its IDs.
That fixed these cases, but a second model tester found two worse bugs in it, and it was undone:

- Each new ID then named the previous code unit. Lexical had already taken its selection from those IDs, so the caret moved into an emoji, and the next key destroyed it.
- If the same transaction also inserted before the emoji, the moved item referred to a later one. No node or `Y.Doc` could decode that update.

## Test

"concurrent changes of …" in `sdk/typescript/test/yjs-undo.test.ts` has four cases, which are expected to fail.

## Outcome

Fixed by [the surrogate guard](../decisions/surrogate-guard.md), which prevents the split. The test passes.
