# Held y-websocket updates made a node refuse all appends, and exceed its memory

**Found by** a model acting as an independent tester.

**Symptom.** With `memory_mb = 256`, thousands of open connections each claim an offline edit, send an update of 60 KB and leave. The node refused every append for a minute (LOAD-1).
Its peak RSS was 315 MiB with 3,000 connections, and 752 MiB with 8,000 (I10).

**Cause.** The [held updates](held-yjs-update-discarded-without-memory.md) that had fitted stayed in the class Edit, and the others took whatever became free of its minimum.
Each open connection reads one message of up to 64 KiB without admission, and the node then retries it for a minute.

**Fix.** Once the class Edit has only its minimum left, the small held updates of closed connections move to the class Read.
While memory is short, a closed connection with 4 KiB or more moves them to an unlinked file in `data_dir`. Eight connections at a time read theirs back when their rooms change, and a stop copies them to `YJS_UPDATES`.
The peak RSS with 8,000 connections fell to 197 MiB.

**Cost.** On such a node, a connection that holds more than 64 KiB of small updates is closed with 1013. Its updates are still retried. Reads and new connections are refused for the minute, as before.
A connection that holds an update above 64 KiB keeps its reservation, because that refuses further large uploads. Such updates can therefore still take the minimum until they are on disk.
The files take up to about 2 GiB. Beyond that, or with less than 2 GiB of free disk, the updates stay in memory and can exceed the budget as before.

**Failed attempt.** A full node left messages above 4 KiB in their sockets. The peak RSS fell to 185 and 295 MiB, but in the test a tenth of the updates were lost (YWS-3),
because their connections ended before they were read. It was undone.

**Open.** Each open document may grow by 4 MiB on a full node, so that typing continues. When the dependencies of 5,000 such updates in 200 documents arrived, storing them raised the RSS to 418 MiB.
No fix was tried. `TestOpenDocumentGrowsOnlyWithinTheMemoryBudget` is expected to fail.

**Tests.** `TestHeldChangesOfManyClosedConnectionsLeaveMemoryForEdits`, `TestHeldChangesOfManyClosedConnectionsStayWithinTheMemoryBudget` and `TestStopSavesASpilledChange`.

## Outcome

The open documents of a full node [share one allowance](../decisions/memory-accountant.md), and held updates may use the [disk reserve](../decisions/disk-reserve.md). The test passes.
