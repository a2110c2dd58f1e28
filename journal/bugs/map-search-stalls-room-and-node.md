# The search for overwritten map values stalled a room and exhausted a node's memory

A model acting as an independent tester found this regression of [the erasure of losing map values](deleted-yjs-text-stays-readable.md).

## How it showed

When 30 current clients reconnected to a `Y.Map` of 500,000 entries, another user's keystroke took 18.5 s.
One `PATCH` of 7 million entries (84 MB) took a node with `memory_mb` 1,024 to 1,910 MiB, and reads of another document got 429 for two minutes.

## Causes and fixes

| Cause | Fix |
|---|---|
| Every encoding searched the whole document, under the room's mutex, even for an empty difference. | The search runs only after an insertion, and only for an encoding that has structs. |
| The search built two Go maps with an entry for each write. | It uses flat arrays and a hash table of block numbers, about 21 bytes per struct. |
| Every `PATCH` with a map write started an erasure, which reserves twice the document's memory. | It does so only if its plan deletes something, or if another edit may precede its append. |
| A document copied the struct list of its first update, and the size check of a large `PATCH` parsed its own result. | The document shares the list until it grows, and the check only encodes. |

The keystroke now takes 1.1 s. The `PATCH` peaks at 967 MiB, with 2 refused reads; the release before the erasure had 949 MiB and 1.

## Cost

That `PATCH` takes 27 s instead of 12 s on a busy machine, because the size check and the plan each search the document.

## Tests

`TestSearchForOverwrittenValuesNeedsLessMemoryThanTheDocument`, `TestOverwrittenValuesAreSearchedOnlyForNewInsertions`,
`TestFirstUpdateOfAClientIsNotCopied` and `TestPatchStartsAnErasureOnlyIfAMapValueMayHaveLost`.
