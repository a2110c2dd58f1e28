# A node reported an ID conflict between two encodings of one value

## Who found it

A model acting as an independent tester. It was a regression from [an earlier fix](background-yjs-id-conflict.md), and was never released.

## How it showed

A yrs program stored an object with integer-like keys. An offline page loaded it from a cache, typed and closed. The background upload got
`yjs_id_conflict`, so the typing waited until the document was opened again.

## Cause

The node compared values by their bytes. JavaScript sorts integer-like keys, and yrs has its own order. ywasm 0.28 also turns -0 into 0 and
a bigint up to 2^53 into a number, adds default options to a subdocument, and drops its `meta`.

## Fix

If the bytes differ, the node compares hashes of the decoded values, for map and array values, embeds, formats and subdocument options. It ignores
those differences, JSON's escapes and white space, the width of numbers, repeated keys, and the key `__proto__`, which lib0 loses. Hashes avoid
a decoded tree, which can be many times larger than the update.

## Cost

Two authors of one ID whose values differ only in those respects get no conflict. Nor do values with an equal, randomly seeded 64-bit hash.

## Test

`TestHasConflictComparesDecodedValues` in `internal/format/yjs`.
