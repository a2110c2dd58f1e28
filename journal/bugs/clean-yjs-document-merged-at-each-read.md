# Each read beside an editor merged a clean Yjs document on the event loop

**Found by** a model that tested [the erasure of deleted text](next-editor-receives-deleted-text.md), which had caused it. It was never released.

**Symptom.** 64 clients read a document of 60 KB that had one idle editor. Appends to other documents took 130 ms instead of 4.

**Cause.** A small page is merged to find deleted content, and only the results of compactions were cached.

**Fix.** A merge of a whole version that finds nothing is cached too.

**Cost.** Such versions share the cache of 16,384 entries.

**Test.** `TestReadsBesideAnEditorMergeACleanVersionOnce`. `TestPartOfAVersionDoesNotMarkItClean` checks the limit of the fix.
