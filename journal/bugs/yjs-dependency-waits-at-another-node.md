# A y-websocket update was lost if its dependency waited at another node

**Found by** a model that tested the [reload queue](held-yjs-updates-of-large-documents.md).

**Symptom.** A client sends one update to each of two nodes, and leaves. If the first node delays its update for over a minute, the second update is never stored (YWS-3).

**Cause.** A node discarded a held update whose loaded document had lacked its dependency for a minute. It cannot distinguish a delayed dependency from one that was never sent.
The replay after a restart did the same. Both also discarded the held updates of an unavailable document.

**Fix.** The node now releases the room, and retains the updates as a record of the [replayer](saved-yjs-updates-overload-the-next-start.md), in an unlinked file. A stop copies it to `YJS_UPDATES`.

- It reads only the document's seq, at intervals that grow from a second to a minute.
- If the seq has changed, it replays the record. The delay between such loads doubles from 3.75 s to an hour.
- A deletion or another history discards the record. So does a dependency that is still missing 24 hours after the connection closed, but not within ten minutes of a start.

**Cost.** A client that leaves before it has sent its offline edits, and never returns, causes a read each minute for a day, and up to about 35 loads if its document keeps changing.
The dependent update of such a document can be stored up to an hour after its dependency. The records take up to 2 GiB more of disk, and 1/16 of the memory budget, at most 32 MiB.
A kept record of a deleted document is found within a minute instead of 2 s.

**Open.** A dependency may never come, so no finite store can keep every such update. A record takes 512 bytes of that memory, and also its content if the disk has less than 2 GiB free.
Beyond the limit the oldest are discarded with a warning, for which `TestRetainedChangesWithoutDiskSpaceTakeABoundedShareOfMemory` is expected to fail. Like a held update, a retained one does not survive a crash.
A stop on a full disk omits retained records if they would keep newer ones from fitting into `YJS_RESERVE`.

**Tests.** `TestHeldChangeWaitsForADependencyThatAnotherNodeDelays`, and those of `retained_test.go` in `internal/gateway/yjsocket`.

## Outcome

Fixed. [One durable queue](../decisions/pending-y-websocket-updates.md) has no timeout and evicts nothing, and parks such an update in its document. `TestUpdateWaitsDaysForItsDependencyAtOneSmallReadAMinute`,
`TestChangesWithoutDiskSpaceAreNotEvicted` and `TestUpdateThatLacksADependencyOutlivesItsNode` check it.
