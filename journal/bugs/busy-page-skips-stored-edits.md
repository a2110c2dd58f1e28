# A busy page skipped its stored edits

## Who found it

A model acting as an independent tester.

## How it showed

A page ran start-up tasks of 550 ms for a few seconds. Its new edit overtook a stored one. Offline, nothing was restored, and `isSaved` was true.

## Cause

A claim waited 1 s for a queue's Web Lock, and took a timeout for a live session. A grant takes several tasks, so the timer could also win against a free lock.

## Fix

After the timeout, the claim asks again with `ifAvailable`, whose answer depends on no timer.

## Cost

One more lock request after a timeout.

## Test

"a page that is too busy to take a lock in time" in `sdk/typescript/test/indexeddb-store.test.ts`.
