# A sync step 2 with a gap stored half of a change (partly open)

**Found by** an independent test.

**Symptom.** Offline, `y-indexeddb` failed to store a paste, and then stored the replacement of a saved word. After a reload the word was deleted for everybody, and its replacement stayed pending.

**Cause.** Yjs has applied that half in the author's `Y.Doc` already. Its sync step 2 has one set of deletions for all its changes, and `SplitPending` stored that beside the pending insertions.

| option | outcome |
|---|---|
| Hold all deletions until the gap closes | It may never close, and the cache sends the same state at each connection. That browser would never again store an offline deletion |
| Fill the gap with tombstones | The lost update may still be in another tab or another node's queue, and would then be discarded |
| Store a copy of the pending insertions under a new Yjs client | The node would invent content, and it would appear twice if the gap closes |
| **Hold the deletions that are connected to a pending insertion** | Chosen |

**Fix.** Of two neighbours, the later one names the earlier as an origin, and a first child names its parent. `SplitIncomplete` follows those references from the pending insertions through deleted elements, which finds a replaced range with all its descendants.
Those deletions and the pending insertions wait beside the connection, and are parked when it ends. Everything else, and all later typing, is stored.
The first version took each range of deleted clocks as a unit, and so held an unrelated deletion whose clocks happened to follow. Its unit is now the deleted part of one struct.

**Cost.** Until the gap closes or its cache is cleared, that browser shows the deletion and everybody else the old content. y-websocket logs `missing_yjs_dependency`, and a Hocuspocus provider stays unsynced. Each such handshake scans the document's deleted structs.

**Still open.** No reference links the two halves of a move, or a replacement whose only neighbours are in the lost update. A state with such a change equals one with an unrelated offline deletion, so a node cannot tell them apart.
For the same reason, a separate offline deletion next to the replaced content waits with the replacement, although 0.4.0 stored it. An independent test showed that on real nodes, and `TestOfflineDeletionNextToAReplacementBehindAGapIsStored` is expected to fail.

**Tests.** `cache_gap_test.go` in `internal/gateway/yjs`, and 300 seeded histories in `internal/format/yjs/test/replacement.test.ts`. `TestStateWithAGapStoresNoHalfOfAChange` has the open case, and is expected to fail.
