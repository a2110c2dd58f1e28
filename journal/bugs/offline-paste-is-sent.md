# Text that was pasted and deleted offline reached a later reader

**Found by** an independent test.

**Symptom.** A viewer that connected after the deletion received the password when its author reconnected.

**Cause.** Each offline change was an edit of its own, encoded at the time of its transaction.

**Fix.** Before a session sends its waiting edits, the provider takes back those that no node has seen, if one deletes what another inserts. It merges them at the sync, which omits deleted content.
Holding back every offline edit until the sync was rejected, because it adds a round trip to each failover.

**Cost.** That round trip remains for a user who has deleted own unsent text. An edit that was sent into a connection that then failed is repeated unchanged.

**Test.** "text that is pasted and deleted offline is in no edit" in `sdk/typescript/test/yjs-disconnected.test.ts`.
