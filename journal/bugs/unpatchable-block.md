# On a nearly full disk, a few small deleted documents kept their edits

Found by a model acting as an independent tester.

## Symptom

A node had 120 MB of live data and 60 MiB free. Of 667 small deleted documents, 1 or 2 kept some edits in the tables until space was freed.

## Cause

The eraser replaces a block with one of the same length. Snappy's encoder skips ahead in incompressible input, so a block can compress
to more bytes after rows are removed. The erasure then needed a compaction, which [did not fit](deletion-on-low-disk.md).

## Fix

The eraser encodes such a block again with `s2.EncodeSnappyBest`, which searches more matches and writes the same format. As before, it decodes and compares
each replacement before it writes it.

| encoder | failures in 9,000 generated blocks of JSON edits |
|---|---|
| `snappy.Encode` | 66 |
| then `s2.EncodeSnappyBetter` | 3 |
| then `s2.EncodeSnappyBest` | 0 |

## Cost and limits

Such a block takes about 14 encodings of 3 to 12 ms each, in the background. No block is known that neither encoder fits, but there is no proof that
none exists. Its erasure would still need a compaction.

## Test

`TestEveryDocumentOfACompressedBlockIsErasedInPlace` in `internal/storage/block_erasure_test.go`.
