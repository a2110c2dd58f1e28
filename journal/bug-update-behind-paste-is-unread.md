# A y-websocket update behind a paste is discarded unread (open)

**Found by** a model that tested the [reload queue](bug-held-yjs-updates-of-large-documents.md).

**Symptom.** At a node that was short of memory, a client sent an update of 100 KB and a keystroke before its sync, and left. Only the first was stored.

**Cause.** The reader waits for the load before it handles an update above 64 KiB. If the load fails, the close discards the messages behind that one.

**Fix.** None was tried. The wait could end at the room's failure.

**Test.** `TestChangeBehindAPasteIsStoredAlthoughItsRoomFails` is expected to fail.
