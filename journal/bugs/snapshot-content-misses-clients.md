# One invalid edit kept a snapshot's content from connected clients

A model acting as an independent tester found this.

**How it showed.** In a Yjs document with one edit that was no update, a word that a snapshot added never reached connected clients, nor did later edits.
A v2 update could be that edit: it was acknowledged if the first edit had come by `POST /edits`, even after a `PATCH`.

**Cause.** Any invalid edit made the gateway assume an application that encodes its edits differently from its snapshots, and so append nothing. And the owner
set the flag that refuses invalid edits only with a document's first edit, or with a compaction.

**Fix.** The gateway makes that assumption only if no edit is a v1 insertion and no Yjs client has written. A `PATCH`, or the open of a Yjs writer, sets the flag
if everything stored is a Yjs update. Setting it for every first edit that parses was rejected, because it would lock out an application whose bytes parse by chance or that mixes formats.

A document with a v1 snapshot, only invalid edits after it and no Yjs writer cannot be told from one whose edits use the v2 encoding. Appending a v1 edit would break that
application's readers, so nothing is appended there. Only a declared document type would tell them apart, so `TestSnapshotReachesAViewerAfterOnlyInvalidEdits` is expected to fail.

**Cost.** The open of a Yjs writer reads a document without the flag once more.

**Tests.** `TestContentOfASnapshotReachesClientsDespiteAnInvalidEdit`, `TestWriterMarksADocumentWhoseEditsAreAllYjsUpdates` and `TestYjsRequests/first_edit_by_HTTP`.
