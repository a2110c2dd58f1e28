# Two differences in one transaction turned emoji into U+FFFD

## Who found it

A model acting as an independent tester, with the API of `Y.Text` and no editor.

## How it showed

One `doc.transact` applied two shortest differences in code units.

1. It changed `👍😀😁` to `👍😁` and then to `👍`. An undo stored `👍` and four U+FFFD.
2. It changed `ok ` to `ok 😁` and then to `ok 😀`. That stored `ok ` and two U+FFFD. This case is open.

## Cause

Yjs overwrites both halves of a pair when it divides them. In case 1 the provider restored the halves only at the boundaries of the transaction's
merged deletions. In case 2 Yjs overwrites them before the provider can record them.

## Fix

The provider also restores each divided pair within a local deletion. That changes only deleted content, and no item, ID or origin.
In about 4,600 seeded histories of 25 steps, 43 passed only with the fix, and none passed only without it.

## Cost

A local transaction scans the text that it has deleted.

## Why case 2 is open

Yjs emits no event within a transaction, and afterwards the high surrogate is gone. In an experiment, `😁` to `😀` and U+1F201 to U+1F200 left items with identical
content, even with `gc: false`. No listener can therefore tell which character to store. A fix would have to replace methods of the application's Yjs.
An application avoids the bug with one transaction for each difference, or with differences in whole characters.

## Test

In `sdk/typescript/test/yjs-undo.test.ts`, "an undo restores the pairs that one transaction has divided and then deleted".
"one transaction inserts a pair and replaces its low half" is expected to fail.

## Outcome

Fixed by [the surrogate guard](../decisions/surrogate-guard.md), which prevents the split. The test passes.
