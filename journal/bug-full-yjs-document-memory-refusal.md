# A full Yjs document was closed for lack of memory, and its test allowed that

A model acting as an independent tester found that the test accepted these refusals.

## How it showed

With the strict assertion back, "a full document takes each change that fits it, and shrinks" failed in 5 of 7 runs. Its client got 1013 `overloaded`
on a node with no other work, or a change was stored twice after such a reconnect.

## Causes and fixes

A log of every large reservation showed four causes.

| Cause | Fix |
|---|---|
| A room that grew by 70 bytes asked for its whole size and headroom again, while a compaction held 256 MiB. | A growth of up to 4 MiB needs only its own bytes, and background work does not count against it. |
| A writer that reconnects meets the compaction that its departure has started. | A room waits up to 4 s for memory that background work holds. Waiting only if such work had already started still failed in 6 of 8 runs, so the room reserves before it parses. |
| Every change that had waited started a compaction, also if the document was within its limit. | It does so only above the limit. |
| After a refusal the writer got a new client ID, so its own earlier 128 MiB were sent back to it. | A connection also recognises its first ID. |

The test then passed 9 of 9 runs, three at a time.
