# A Yjs client's offline paste reaches later clients (open)

**Found by** an independent test. It is open, and no fix was attempted.

**Symptom.** A y-websocket client with a `Y.UndoManager` pasted text offline and deleted it. A second client connected afterwards, and received that text when the author reconnected. Hocuspocus providers share the room's code.

**Cause.** The undo history keeps deleted content in the author's sync step 2, and the room forwards new structs without omitting those that the same update deletes. [The fix for `YjsProvider`](offline-paste-is-sent.md) is in the library, so it does not cover these clients.

**Test.** `TestOfflineUpdateGivesALaterClientNoDeletedText` is expected to fail.
