# An edit submitted while the page unloaded was lost

## Symptom

A model acting as an independent tester found it. A page without a token submitted an edit in a `pagehide` or `visibilitychange` listener. It was in neither IndexedDB nor `localStorage`.

## Cause

The backup added its `pagehide` listener when a write began, which is too late during or after that event.
With a subject, the write usually committed in time. Without one, it first read the last user from the database.

## Fix

The store tracks `pagehide` and `pageshow` from its construction, and copies an edit at once while the page is unloading. Copies are deleted with their edits, so a page that returns from the back/forward cache leaves none.

## Cost

A synchronous write to `localStorage` for each edit during an unload.

## Tests

In `sdk/typescript/test`: `indexeddb-store.test.ts`, "an edit from a listener of ... survives".
