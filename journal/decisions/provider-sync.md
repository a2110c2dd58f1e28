# Readers catch up from the merged document

## The problem

A `YjsProvider` read the stored edits after its last seq, so it received deleted text unless a compaction had come first. 0.3.0 forced that compaction before the first page.
[Two cases still leaked](../bugs/next-editor-receives-deleted-text.md#what-remains), a provider that had missed two small edits downloaded 2 MB again, and
[reads of a changing document took up to 7.4 s](../bugs/changing-yjs-document-is-never-read.md). A y-websocket client had none of these faults, because it gets a difference from the merged document.

## The design

A gateway merges the document when a reader is behind (`merger`), answers with one snapshot page, and drops the edits up to that seq from the subscription. A provider sends a state vector, and always gets that page.
A read or a plain session gets it only in place of deleted content, and the compaction follows in the background.

The provider's vector covers what it has **received** in this history, and not its `Y.Doc`. Its first open thus downloads the whole document, as before, and compares every ID with its cache once.
Its own large edits come back without data, so an acknowledged insertion joins the vector when the pages have reached its seq. Any earlier, the vector could hide another author's edit under the same IDs.

## Options

| Option | Why not |
|---|---|
| The vector of the `Y.Doc`, as y-websocket sends | It saves the download for a cached document. But the node omits the IDs that both sides have, so a reused `clientID` counts as saved. The provider would also need the node's vector to know what is stored. |
| A hash of the content for each client, beside that vector | Equal content has many encodings, and deletions change it. Not built. |
| The y-websocket room as the merged document | It keeps the decoded document and applies every edit for as long as a session is open. A current provider needs neither. |
| Replace deleted content with tombstones in each stored edit | It keeps the authors and the pages. But a session must get edits unchanged, no two readers could share the work, and after a compaction the whole snapshot would still be sent. |
| Merge only the missed edits | The losing map value is deleted by earlier content. This was the leak. |
| Divide the difference, so that an interrupted download continues | Yjs encodes all pending structs again for each part, and a snapshot was one message already. Not built. |
| Keep the wait for the stored compaction for reads and plain sessions | That was the plan. But the merged document is the same snapshot, and serving it deleted the second subscription of a viewer, the hook that repeated an editor's first read, and the list of slow erasures. |

## A wrong guess

The provider was expected to need no change to its conflict check. But it recognised its own edits by their client ID, and skipped their values because an application may have modified the objects since.
A difference names no author. The check now also accepts the value as the provider's queue has encoded it.

## Measurements

A map of 300,000 values (20 MB) has a connected writer, and a provider misses three small edits. Three nodes and the client shared three cores of a machine with a load average above 70,
so only large differences count. The ranges are of four alternating runs with the same library.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Reconnect after a compaction | 4.0 to 4.7 s, 20 MB | 0.2 to 0.8 s, under 500 bytes |
| Reconnect without one | 25 to 57 ms | 152 to 649 ms |
| First open | 3.3 to 5.4 s | 1.9 to 5.9 s |
| 100 opens of 258 KB at once | 3.5 to 5.6 s | 1.6 to 5.3 s |
| Headers of a read while a job writes and no editor is connected, five reads of one run | 1.1 to 1.2 s | 0.5 to 0.7 s |
| The same read with its compressed body, 20 reads | 3.9 to 15 s | 3.4 to 18 s |

The sites were near each other, so neither release reached the deadline of a read. Only the test has that case.

## Costs

- A provider that has missed any edit makes its node decode the whole document, and waits for one more read. Readers that overlap share that work. One that has missed nothing costs nothing, and neither does the first open of a compacted document.
- A difference repeats the document's deletions, as for y-websocket.
- Edits after the snapshot were pages of 1 MiB, of which an interrupted download kept the complete ones. They are now in the snapshot's message.
- A plain session that continues after a seq, and has missed edits from before the last period without an editor, costs one merge for each version and node.
- The subscription reads the pages that the merge has replaced once more, usually from the cache.
- A node whose memory budget cannot hold the decoded document refuses a provider with `overloaded`, as it does a y-websocket client, unless the document is compacted. 0.3.0 served it beside a connected editor.
