# Reserving memory before it is allocated

## Problem

The budget had three holes. The only request of a class could reserve any size. A Yjs document was decoded first and counted afterwards, without the copies that an encoding makes.
Memtables and the growth of open Yjs documents had limits of their own, 256 MiB and 4 MiB a document, whatever `memory_mb` was.

## Decision

- `admission` has a hard limit: its capacity and an overdraft of 23%, which leaves the garbage collector its minimum. A request beyond it is refused at once, with its need.
- `yjs.MeasureUpdate` counts the structs without allocating. A request reserves the peak of an encoding before it parses its body or a large page.
- Refusing alone would have excluded documents that 0.3.0 accepts, so the peak had to fall too. A compaction verifies its result in a stream, a clone shares its blocks, and a plan parses only the blocks that are new.
- Memtables are shares of the budget, and are charged to it. The open documents of a full node share a sixteenth.
- An allocation of 32 MiB follows a collection.

## Results

Peak RSS of the entry node, which is also the owner, in MiB with `memory_mb = 1024`. The document has 6 million map entries in 109 MiB. Each figure is one run on three processes.

| request | before | reserving, and fewer copies | and a collection before large allocations | and no growing slice in `Subtract` |
|---|---|---|---|---|
| Snapshot that adds the content | 1,538 | 1,093 | 1,111 | 917 |
| `PATCH` of all of it | 1,058 | 1,008 | 961 | |
| Small `PATCH` | 1,019 | 1,046 | 949 | |
| Four such and two y-websocket opens | 1,641 | 1,034 | 999 | |

The first three succeed as before. In the last row, four of six requests are refused where three were. A follower with `memory_mb = 256` and syncs of 1.5 s, under 20 MiB/s of edits, fell from 277 to 202 MiB.

## What failed

- Exact reservations did not suffice. The runtime's limit is soft, and one allocation of 240 MB at that limit exceeds it by as much. The live heap was often below 600 MB at those peaks.
- With `memory_mb = 256`, six uploads of 50 MiB were all refused four times. Two at each node held 32 MiB and waited for each other. The first large upload now keeps its exception until it ends.

- Six concurrent snapshots of 120 MiB took their owner to 1,126 MiB, and to 642 with `memory_mb = 512`, because a link allocated each payload without asking. It now refuses one that does not fit,
  and the runtime's limit is 6% lower. The peaks were then 939, and 548 and 499.

## Still open

A snapshot crosses a link, the cache and a response as one buffer, so a refused one has been sent in vain. With half the default budget, concurrent snapshots near the size limit exceeded it by 7% in one of two runs.

## Large writes at 512 MB

Six clients at a time wrote eight snapshots of 120 MiB, half of them through the owner and half through another site. Each figure is the owner's peak RSS in one run with `memory_mb = 512`.

| build | MiB |
|---|---|
| Before | 521, 522 |
| A second collection before each large buffer of the event loop, which was dropped | 516, 564 |
| An upload reserves its old buffer too while it copies that | 545, 498 |
| The same without huge pages, which we had suspected | 564, 517 |
| And the collector's least headroom counts only the memory that it scans, plus 24 MiB | 473, 473, 471 |

An independent test repeated the workload after the later changes, and the owner's peak was 469 MiB.

With 380 MiB live, mostly in buffers, the headroom of 25% had raised the runtime's limit above the budget.
