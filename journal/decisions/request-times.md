# The time of every request

## Problem

The scenarios time edits and opens of small documents. Nobody had timed the other requests, or large documents, on each interface.

## Method

`BenchmarkClusterRequests`, `BenchmarkDocumentRequests` and `BenchmarkYjsRequests` time about 200 combinations of a request, an interface and a document. [Performance](../../docs/performance.md#client-interfaces) has the figures.
The floor of a read or an append is one round trip to the nearest replica, 7.5 ms. A request that needs a whole document also has to parse it, which takes 11 ms for 100,000 Yjs structs.

## The worst ratios

Medians of three requests, on four cores of a busy machine.

| request | ms | floor | cause | outcome |
|---|---|---|---|---|
| A y-websocket or Hocuspocus sync above 128 KiB, without an awareness state | 590 to 610 | 10 to 20 | The download waited 500 ms for the awareness message that identifies a returning client | 69 to 108 ms. A ping now shows within one round trip that none is on its way |
| A client joins a room of 100,000 structs after a keystroke | 69 to 82 | 10 | The room encodes, verifies and parses the whole document again | See below |
| A `PATCH` of one character on that document | 93 to 105 | 27 | It loads the document, and encodes it to find the deletions that Yjs derives | See below |
| A move of 32 MB | 2,030 | 300 | The transfer is throttled, so that it delays no ack | Kept |
| A copy of 32 MB | 610 | 150 | Parts of 2 MB, each committed before the next is sent | Not changed. A repetition resumes at a part |
| A copy of 100 edits | 51 | 35 | A read, a creation and a commit | |
| Anything with the CLI | 10 to 14 more | 2 | The start of a process of 35 MB | Not changed |

The first row affects exactly the clients that the documentation recommends for a large audience: viewers that call `awareness.setLocalState(null)`. No earlier benchmark had one.

**Encoding.** 60% of an encoding followed each struct's origins to find those inside deleted types. A document without nested types has none, which one pass over the structs' first bytes shows.
That took `PlanMerge` from 56 to 25 ms, and a compaction from 74 to 39 ms. The documents of rich text editors have nested types, and gain nothing.

Not built:

- A `PATCH` that only inserts could skip the encoding. But an insertion can release pending structs that overwrite a map value or lie in a deleted type, and the node must then erase that content.
- A room could reuse the encoded structs of each Yjs client that has not changed. The same derived deletions cross clients, so every keystroke would need that analysis.

## An earlier pass

Three local nodes without distances had shown the `PATCH` at 10 to 19 ms for a state of 280 KB, a listing at 18 ms because it asks all home shards, an append of 4 MB at 70 ms against a floor of 15, and
an open of 200,000 edits at 85 to 150 ms against 30. The nodes use only 35 to 45 ms of CPU time for that open.
