# Different content under one Yjs ID counted as saved (partly open)

## Who found it

A model acting as an independent tester.

## How it showed

Two `Y.Doc`s with one `clientID` wrote `vote 👍` and `vote 👎`. Neither the node nor the provider reported `yjs_id_conflict`, so the second text counted
as saved. Of 3,451 pairs of values, 8 got no conflict, and 2 of them were this case.

## Cause

Yjs turns the halves of a divided surrogate pair into U+FFFD. To allow for that, both comparisons replaced every surrogate in both texts.

## Fix

They compare each code unit, and accept a difference only between a surrogate and U+FFFD.

## Cost

None.

## Still open

Both cases need a reused `clientID` and otherwise equal content.

- A subdocument with `meta` equals one without. The earlier, strict comparison [refused valid edits](bug-false-id-conflict-for-yrs-content.md) to content from yrs, which drops `meta`.
- For a node, JSON values such as embeds are equal if they differ only in an unpaired surrogate, which Go's JSON decoder turns into U+FFFD. The provider reports
  that conflict. The earlier comparison of bytes found it too; a fix needs a JSON string decoder of our own, and none was tried.

## Test

`TestHasConflict` in `internal/format/yjs`, and "the texts … under one ID conflict" in `sdk/typescript/test/yjs-content-equality.test.ts`.
`TestHasConflictFindsSmallDifferences` has the open cases, and is expected to fail.
