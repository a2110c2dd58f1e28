# A stored Yjs update with reused IDs was deleted or garbled in the background

## Who found it

The model that fixed [reused Yjs IDs](reused-yjs-ids.md) in the provider, by reading. A test then showed it.

## How it showed

The document had "saved" under a client ID, and the store had "a longer draft" under the same one. A client that had not opened the document
sent it, and emptied the store. The document then read "savedger draft". A shorter draft vanished.

## Cause

That client has no `yjs` package, and the node subtracted what the document had by ID alone.

## Fix

For a `StoreYjsUpdate` without a session, the node compares the position and content of each ID that the document already has, and answers
`yjs_id_conflict`. The updates stay in the store, and later queues do not wait for them. Tombstones, divided surrogate pairs and the values of
deleted items do not count as differences. A provider's own uploads are not compared there, because it knows which objects may have been modified.

## Cost

One more pass over the blocks of the update's clients. Content that a compaction has discarded can be compared only by its position.

## Test

The first test in `sdk/typescript/test/yjs-background.test.ts`, and `TestHasConflict` in `internal/format/yjs`.
