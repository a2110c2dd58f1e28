# Stored edits were overtaken or reordered

## Symptom

A model acting as an independent tester found it. With two tabs, a new edit overtook 600 stored ones. Ten sessions that were opened in one millisecond were applied in random order.

## Cause

A claim took an exclusive lock, so the second tab could not tell the stored queue from that of a live session. Queues were ordered by `Date.now()` and then by their random client ID.
Two related faults were found by reading: a clock that went back reordered queues, and a session stopped waiting for its store after 2 s without a warning.

## Fix

Claims take shared locks. Every new session sends the stored queues before its own edits, which is safe because a resend is idempotent.
Waiting for the other tab was rejected, since that tab may stay offline.
A new queue gets a creation time above that of the page's last queue and of every stored queue of its document.
A session waits 15 s for its store, and then warns with `store_failed`.

Cost: two tabs may upload the same queue, and both emit `restore`. A queue's first write follows one more read.

## Tests

In `sdk/typescript/test`: `indexeddb-store.test.ts` ("a second tab", "a connected tab", and both tests of the queues' order), and `persistence.test.ts`, "a session's edit waits for a slow store".
