# An edit from a pagehide listener that was older than the client was lost

## Who found it

A model acting as an independent tester.

## How it showed

A page without a token submitted an edit in a `pagehide` listener that it had added before `new Client`. After a reload, the edit was
in neither IndexedDB nor `localStorage`.

## Cause

The store added its own listener only when it had unwritten edits. A listener that is added during an event is not called for it, and
the permanent one, which runs later, only set a flag.

## Fix

The permanent listener makes the copies.

## Cost

None is known. Nothing was measured.

## Test

"an edit survives from a listener of pagehide that is older than the client" in `sdk/typescript/test/indexeddb-store.test.ts`.
