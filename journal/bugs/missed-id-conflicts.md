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
Go's JSON decoder also turns an unpaired surrogate into U+FFFD, so a node reads those of an embed or a format from the escapes.

## Cost

A node scans a compared JSON string twice if it has U+FFFD.

## Still open

With a reused `clientID` and otherwise equal content, a subdocument with `meta` equals one without.
The earlier, strict comparison [refused valid edits](false-id-conflict-for-yrs-content.md) to content from yrs, which drops `meta`.

## Test

`TestHasConflict` and `TestHasConflictComparesDecodedValues` in `internal/format/yjs`, and "the texts … under one ID conflict" in `sdk/typescript/test/yjs-content-equality.test.ts`.
`TestHasConflictFindsSmallDifferences` has the open case, and is expected to fail.

Reconsidered for 0.4.0: either side may have passed through yrs, so neither direction of the difference proves two authors. An error would be false for every honest copy of that kind, and no retry
could clear it, so its typing would never be stored. What a missed conflict loses is one subdocument's `meta`, under an equal GUID. The case remains.
