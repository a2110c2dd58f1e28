# A y-websocket update behind a paste is discarded unread

**Found by** a model that tested the [reload queue](held-yjs-updates-of-large-documents.md).

**Symptom.** At a node that was short of memory, a client sent an update of 100 KB and a keystroke before its sync, and left. Only the first was stored.

**Cause.** The reader waits for the load before it handles an update above 64 KiB. If the load fails, the close discards the messages behind that one.

**Fix.** A retryable failure of the room or of the session's open now ends that wait, and the close follows 2 s later. The paste itself had also closed the connection,
because holding it required headroom. Updates that have waited for the load now need only their own size.

**Cost.** Such a client is sent to another node 2 s later. If not even the paste fits, the connection still closes at once, and the unread messages are stored only if the client reconnects.

**Tests.** Those of `paste_test.go` in `internal/gateway/yjsocket`.
