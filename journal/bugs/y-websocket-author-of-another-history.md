# After a revival, a node discarded a y-websocket user's next update

**Found by** a model acting as an independent tester.

**Symptom.** A user synced after a revival that had lost their last edit, typed, and left within a round trip. The text was never stored.

**Cause.** A connection continues the client ID of its subject's previous one. That ID's `client_seq` was beyond the revived document's, and the gap ended the connection.

**Fix.** An idle client ID remembers its history, and a connection to another history takes a new one.

**Cost.** One more client window for each such user and node.

**Test.** `TestConnectionDoesNotContinueAClientIDOfAnotherHistory`.
