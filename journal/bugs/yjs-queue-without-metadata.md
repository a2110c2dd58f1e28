# A Yjs queue of the first release deleted saved text after a restore

## Who found it

A model acting as an independent tester.

## How it showed

The library of 4039bb0 had stored a replacement, and a restore had lost its dependency. A current client that had another document open sent
it. The saved sentence was deleted, and its replacement never appeared.

## Cause

Only a queue's metadata said that its edits are Yjs updates. Without metadata they were appended as opaque edits, with no check of dependencies.

## Fix

Before a client sends such a queue in the background, it uploads it with `StoreYjsUpdate.is_dry_run`. If the edits are Yjs updates with a missing
dependency or conflicting IDs, they stay in the store. Otherwise they are appended as before, with their own bytes and client ID.

Storing them through that upload was rejected: nothing says whether the document keeps deleted content, or whether the edits came from a provider at all.
Holding back every queue that gets `client_seq_gap` would delay opaque edits, and miss a dependency on another user's lost content.

## Cost

A new protocol field, which older nodes refuse; the queue is then sent unchecked. A queue without metadata is uploaded twice.

## Test

The two tests of "a queue without metadata" in `sdk/typescript/test/yjs-background.test.ts`.
