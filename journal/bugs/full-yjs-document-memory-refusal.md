# A full Yjs document was closed for lack of memory, and its test allowed that

A model acting as an independent tester found that the test accepted these refusals.

## How it showed

With the strict assertion back, "a full document takes each change that fits it, and shrinks" failed in 5 of 7 runs. Its client got 1013 `overloaded`
on a node with no other work, or a change was stored twice after such a reconnect.

## Causes and fixes

A log of every large reservation showed five causes.

| Cause | Fix |
|---|---|
| A room that grew by 70 bytes asked for its whole size and headroom again, while a compaction held 256 MiB. | A loaded room may grow 4 MiB beyond what was admitted. Requiring free memory for just the growth still failed once, during a compaction. |
| A writer that reconnects meets the compaction that its departure has started. | A room waits up to 4 s for memory that background work holds. Waiting only if such work had already started still failed in 6 of 8 runs, so the room reserves before it parses. |
| The room and the cache each counted the same 128 MiB, and the last measurement still had the previous room. With only the other fixes, 11 of 12 runs of the whole file failed. | A node's only large room needs no headroom. |
| Every change that had waited started a compaction, also if the document was within its limit. | It does so only above the limit. |
| After a refusal the writer got a new client ID, so its own earlier 128 MiB were sent back to it. | A connection also recognises its first ID. |

One of 12 further runs left the document uncompacted, with no sign that a compaction had loaded it. A room did not repeat a compaction that was refused, and now does so
every 5 s (`TestRefusedCompactionOfAnOpenDocumentIsRepeated`). The file then passed 8 of 8 runs, four at a time.

## Cost

A loaded room may exceed what was admitted by 4 MiB, and an open may wait 4 s for memory.
