# A Hocuspocus provider reported edits as saved that it had never sent

**Found by** an independent test.

**Symptom.** Version 2 calls `disconnect()`, edits and calls `connect()`. Its count reaches 0, and the edit is never stored. A provider of version 3 that replaces another does the same.

**Cause.** Both keep the WebSocket, and send a second sync step 1. The node took that for `forceSync()` of a provider that had sent everything, and acknowledged it. `@hocuspocus/server` answers each sync step 1 with its own.

**Fix.** Each sync step 1 starts a handshake: the node sends its own, orders later updates behind the answer, and acknowledges only that answer. The `Y.Doc` may be a new one, so such a member also gets its connection's
own edits, and a sync step 1 during a download gets its own difference.

**Cost.** `forceSync()` takes one more round trip, and uploads the document's deletions. During a download it repeats the download. While the node with a document's label still runs 0.4.0, a proxied provider's count stays at 1 after it.

**Tests.** `sequences.test.ts` in `internal/gateway/yjs/hocuspocus/test`, and `TestHocuspocusAckThatMayCrossAResetIsTheLastOfItsSocket`.
