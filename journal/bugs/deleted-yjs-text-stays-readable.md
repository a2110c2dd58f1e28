# Deleted Yjs text stayed readable

A model acting as an independent tester found this.

## How it showed

After the last writer had left, a read still returned the losing value of two concurrent map writes, and the deleted text of an imported snapshot.
An Open that got `history_changed` also made the document keep deleted content for good.

## Causes and fixes

| Cause | Fix |
|---|---|
| No update deletes a losing map value, because each client does that by itself. The node knew only the deletions in updates. | A compaction finds the rightmost value of each key as Yjs does, and deletes the others. Map values have no right origin, so their order follows from a tree of origins and client IDs. A write with a missing dependency does not count, because clients keep it pending. |
| A reader triggered an erasure only for edits with deletions. | It also does so for map writes, and for every edit that follows content outside its page, which may have deleted the edit's parent. |
| A snapshot was cleaned only if the document had a Yjs flag already, which an import lacks. | Every snapshot that is checked as a Yjs update is cleaned. |
| The session's first read committed `keep_deleted`, and the session compared the history afterwards. | That read names the history, so the owner refuses it first. |
| `PATCH` and `POST` with `gc=false` committed the flag before their checks, a refused `PATCH` created its document, and a room took the flag from a writer that was not open yet. | The flag goes with the append or follows the checks, a document is created only for an acceptable update, and a room takes the flag from the owner. |

The flag `0x20` of a struct looked like a way to recognise map values, but `Y.mergeUpdates` drops it from structs with an origin.

A snapshot that was stored before this change keeps such content until the next writer leaves, or until `POST /yjs/{id}`.

## Cost

The first encoding after an insertion [searches the document's structs](map-search-stalls-room-and-node.md). A node reads a Yjs document without an editor once more for each version that it serves with edits.

## Tests

`internal/format/yjs/test/erasure.test.ts` compares the deleted IDs with those of Yjs, over seeded histories. In Go:
`TestImportedSnapshotLosesItsDeletedText`, `TestReaderGetsNoContentThatIsDeletedWithoutADeletion`, `TestRefusedRequestHasNoEffect` and
`TestOpenOfAnotherHistoryDoesNotKeepDeletedContent`.
