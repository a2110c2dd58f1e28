# Stored edits were never sent

## Symptom

A model acting as an independent tester found it. This happened with a full store, behind an expired queue, and when the next page's `sites` lacked the first URL of the earlier page.

## Cause

1. Every claim first moved the copies in `localStorage` to the database, and failed with that write.
2. A background job ended at the first queue that got an error.
3. A queue named its cluster by one URL, which was compared only with the URLs that the client had.

## Fix

1. A claim merges the copies with the database's batches, and moves them only if it can.
2. Sessions and background jobs share `resendQueues`, which reports an error and continues with the next queue.
3. A queue stores up to eight URLs. If the client has none of them, it fetches the cluster's site map. A queue that matches nothing gets an `other_cluster` warning.

Cost: one extra handshake for each attempt at a queue with unknown URLs.

## Tests

In `sdk/typescript/test`: `indexeddb-store.test.ts` ("a full store sends its edits" and the tests of URLs), and `persistence.test.ts`, "the background sends the queue behind one".
