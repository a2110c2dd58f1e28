# Text in a reloaded subdocument was called saved and never stored

## Who found it

A model acting as an independent tester.

## How it showed

A subdocument was unloaded and loaded again, or removed and restored by an undo. Text that was typed before its first page arrived
was never stored, and `isSaved` was true.

## Cause

Yjs gives every subdocument its parent's client ID. The new, empty instance started again at clock 0, and so repeated the IDs of its
predecessor. Yjs and the nodes keep the first content of an ID. The provider compared only IDs.

## Fix

`guardClientIds` records which instance of a subdocument has written under a client ID, and gives any other instance a new ID at its
first local transaction. It covers the whole tree, also while no provider is connected, and two live instances with one GUID.
A new ID for every subdocument would be simpler, but editors recognise their own cursor by the ID that it shares with the awareness.

An application can also reuse an ID, by setting `clientID`, and a cache or a store may hold such content from the earlier release.
So the provider no longer takes an equal ID for proof. It compares the content, origins and parent of each ID that a page brings and
the `Y.Doc` already has. A difference cannot be merged, and is reported as `yjs_id_conflict`, with `isSaved` false. An ack counts
only once the session is synced, which makes that comparison. A stored update with such an ID stays in the store.

The first version also compared every value. A `Y.Doc` keeps the application's own objects, so one that was modified in place looked like a
conflict after a reconnect. Values that the `Y.Doc` has once exchanged with the document are no longer compared; text, types and positions always are.

## Cost

A `Y.Doc` that was loaded from a cache decodes the snapshot twice. After each connection, `isSaved` waits for the download.

## Test

`sdk/typescript/test/yjs-ids.test.ts`.
