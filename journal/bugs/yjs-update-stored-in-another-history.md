# After a revival, a node stored half of a y-websocket change

**Found by** a model acting as an independent tester, on separate processes. 6312968 has it too.

**Symptom.** An editor reconnects while its document has no quorum, replaces "Saved title!" and leaves. A revival loses the "!" within a minute.
The document then reads "", because the deletion applies and the insertion stays pending (YWS-4). A restore has the same effect.

**Cause.** The node checks an update against its room, but appended it with the history of the connection's session. That session had never opened, so
any history accepted the append. It could also open with a later history than the room had.

**Fix.** The appender records the history of each room that has checked its updates, and of each ack. It passes the first to `Session.RequireHistory`,
and fails with `history_changed` after a second. That covers held updates, a replaced room and the overflow of a full document. `PATCH`,
`StoreYjsUpdate`, snapshots and compactions already wrote with the history that they had read.

**Cost.** Such an update was discarded even if the new history had its dependencies, until [the queue checked it again](queued-update-discarded-in-new-history.md).

**Tests.** `TestChangeIsNotStoredInAnotherHistoryThanItWasCheckedAgainst`, `TestRequiredHistoryReplacesTheHistoryAtTheOpen` and
`TestRequiredHistoryPrecedesTheAppendOfASessionThatClosedBeforeItsOpen`.
