# Held y-websocket updates are lost if their documents do not fit into memory together

**Found by** a model acting as an independent tester. It is fixed in part.

**Symptom.** With `memory_mb = 256`, a client of each of twelve documents of 20 MB sends a small update and leaves. None was stored (YWS-3), with or without a restart. 6312968 stored all.

**Cause.** A [held update](bug-yjs-change-overtakes-earlier-ones.md) needs its whole document. All rooms loaded at once, failed for memory, and started again at once.
Each connection also kept the partial history of its failed room in memory.

**Fix.** A room that fails for memory before any client has received it frees its history. Such rooms load again one at a time, also during the replay after a restart.
On separate processes, the replay then stored 12 of 12. Two runs without a restart stored 12 and 8, the latter on overloaded processors.
A second model tester found that only one room loaded each second. Queued connections now poll every 200 ms, and one run with default settings stored 200 of 200.

**Cost.** One such room delays the next for up to 5 s.

**Open.** An update whose document has not loaded within its minute is still discarded. Extending the minute by the time in the queue has not been tried.
The queue loads five rooms a second, so a burst on 500 documents of 1.5 MB lost 36 and 117 updates. Waking the next connection would remove that limit.
Rooms below 2 MiB neither free their history nor queue. With default settings, a burst on 1,000 documents of 330 KB lost 517 updates in one of three runs, and reached an RSS of up to 1,596 MiB
in such runs. One run of 6312968 lost none.

**Tests.** `TestRoomsThatExceedTheBudgetFreeTheirHistoriesAndReloadOneAtATime` and `TestQueuedRoomsReloadFasterThanOnePerCheckInterval`. `TestHeldChangeIsStoredAlthoughItsDocumentDoesNotLoadInTime` is expected to fail.
