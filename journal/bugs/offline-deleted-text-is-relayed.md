# A Yjs client's offline paste reached later clients

**Found by** an independent test.

**Symptom.** A y-websocket client with a `Y.UndoManager` pasted text offline and deleted it. A second client connected afterwards, and received that text when the author reconnected. Hocuspocus providers share the room's code.

**Cause.** The undo history keeps deleted content in the author's sync step 2, which the room stored as it was. The queue had the same mistake: it merges a paste and its deletion into one edit.

**Fix.** Both replace the content that an update inserts and deletes by tombstones, before they append it, unless the writer or the document keeps deleted content. No version had that text, because it is one edit.

**Cost.** One pass over the blocks of each sync step 2 and each released entry.

**Tests.** `offline_deletion_test.go` in `internal/gateway/yjs`, and `internal/format/yjs/test/replacement.test.ts` against Yjs itself.
