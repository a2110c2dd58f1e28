# A modified map value from a cache was reported as an ID conflict

## Who found it

A model acting as an independent tester. It was a regression from [an earlier fix](reused-yjs-ids.md), and was never released.

## How it showed

Before the sync, an application read an object from a cached map, changed a field and set it again. The document got the change, but
`isSaved` stayed false with `yjs_id_conflict`.

## Cause

A `Y.Doc` hands out the objects that it holds, and an undo manager keeps the replaced one. The provider compared that modified object with
the document's original. It skipped only values that this `Y.Doc` had already exchanged with the document.

## Fix

It also skips the objects of deleted items, and those that came from a cache or another provider. Numbers, strings and booleans cannot be
modified, so they are now always compared, as are text, types and positions.

## Cost

A cache that differs from the document only in the fields of objects, under equal IDs and keys, is not reported.

## Test

"a modified object from a cache" and the test after it in `sdk/typescript/test/yjs-ids.test.ts`. `yjs-false-conflicts.test.ts` compares seeded
histories in different encodings, at a node and in a provider.
