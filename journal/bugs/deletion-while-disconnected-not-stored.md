# A deletion from between disconnect and connect was not stored until the sync

## Who found it

The model that fixed the provider's stored updates suspected it. A test then showed it.

## How it showed

A user only deleted text while the provider was disconnected. After `connect()` without a network, the store did not get the deletion.

## Cause

A provider leaves cached content out of the store until the sync, and recognised local changes by insertions under the `Y.Doc`'s client ID.

## Fix

While it is disconnected, the provider notes whether any transaction is local or an import. `connect()` then stores the `Y.Doc`.

## Cost

One write to the local store at `connect()`, after a change.

## Test

"stores a deletion from between disconnect and connect" in `sdk/typescript/test/yjs-restored.test.ts`.
