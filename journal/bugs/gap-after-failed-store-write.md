# A failed write left a gap in the browser's store

## Symptom

A model acting as an independent tester found it. An offline page added an image that exceeded the quota, removed it, and replaced a sentence.
After a reload, the old sentence was deleted for everybody and the new one never appeared.

## Cause

`Persistence` wrote each batch once, concurrently with the others. Later batches were stored behind the failed one, and their Yjs updates depended on it.
The copies at unload skipped a batch that exceeded the quota of `localStorage` in the same way.

## Fix

`QueueWriter` writes one batch at a time, and repeats a failed one with backoff and with half as many edits. A queue is therefore a prefix of the session's edits.
The store learns of the waiting edits through `EditQueue.guardEdits`, and copies a prefix of them at unload, or when their session closes.
Before a retry, a Yjs provider may encode the waiting updates again without deleted content.

Concurrent writes with a check by the reader were rejected: it cannot tell a failed first batch from one that was acknowledged and deleted.

Cost: an edit may wait for the disk sync of the batch before it. While one edit does not fit, later ones are only in memory, and each gets a `store_failed` warning.

## Tests

In `sdk/typescript/test`: `persistence.test.ts`, "a failed write is repeated", and `indexeddb-store.test.ts`, "the copies at unload end before the first edit that exceeds the quota".
