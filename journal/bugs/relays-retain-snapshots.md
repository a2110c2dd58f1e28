# Moves of recently read documents made their target refuse reads

**Found by** a model acting as an independent tester. Release 6312968 has the bug too.

**Symptom.** 21 documents with snapshots of 40 MiB were read at a site and then moved there. For over a minute its node answered 429 to reads of
unrelated documents, and `/readyz` failed (LOAD-1).

**Cause.** The transfers [omitted the cached content](../decisions/one-copy-moves.md). Each relay kept its whole snapshot until its throttled transfer ended, also after
the cache had evicted it, and nothing limited their total.

**Fix.** The owner names the document's size in `Relay.max_retained_bytes`. Before it loads anything, the target refuses the omission if its relays' total would
exceed its free memory or a quarter of its budget. The owner then restarts the one stream with all content. The bytes are not reserved for the class of moves,
because under memory pressure they would stop the node's own transfers, and two nodes could wait for each other.

**Cost.** Such a move takes one more round trip, and sends the content over the long path a second time. Wire format 3 has two more fields.

**Test.** `TestRelayRetainsNoSnapshotThatExceedsItsMemory` in `internal/node/fabric`.
