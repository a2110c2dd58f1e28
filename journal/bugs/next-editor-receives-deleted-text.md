# The next editor received deleted Yjs text (partly open)

A model acting as an independent tester found this. 6312968 has it too. It is fixed in part.

## How it showed

A writer typed and deleted a secret, its node got SIGTERM, SIGKILL or SIGSTOP, and it did not reconnect. The next `YjsProvider` received the secret
in its pages. So did a viewer beside a new y-websocket editor. 36 of 36 such cases leaked.

## Cause

A node that stops or crashes does not compact for its writers. Only a viewer or a read made that up, and only while no editor was connected.

## Fix

The owner records the seq of the first read after a period without an editor, and reports it in `Page.seq_before_editors`. A gateway merges a first page up to
that seq. It erases before it serves the page if the merge discards content, or if that part exceeds the page or 64 KiB. The edits of an editor's own client ID and subject do not count.

An editor keeps its session, so its appends keep their order and do not wait. `OpenOptions.AcceptFirstPage` discards each first page until an erasure has succeeded.
Later edits do not raise `seq_before_editors`, so one erasure suffices while others type.

Further model testers found these faults in the first version of the fix:

| Symptom | Cause | Fix |
|---|---|---|
| An editor or a viewer of 50 MB got the secret after 3 s. | A slow or failed erasure ended the wait. | They get `unavailable`, and the session retries. |
| An editor got a losing map value. | Only an edit's own deletions counted. | The merge finds what Yjs derives too. |
| A resumed editor got the secret. | It was exempt, to save it the download of the whole document. | It is exempt only if the missed edits delete nothing that they insert. |
| After a move, a new editor compacted a document in use, and an offline client then downloaded all of it. | A new owner counted its own start as a period without an editor. | Each open editor keeps its `seq_before_editors`, and `Interest` carries the lowest to the owner. |
| The first read beside a document's creator compacted it. | The owner recorded no seq before the document had Yjs content. | It records one for every document. |
| A read got 429 if its erasure took 3 to 4 s. | The mailbox counted that time as a wait in its queue. | The eraser enforces that read's deadline itself. |
| A read during a failover got 503 although an editor stayed connected to another node. | The new owner had no editor yet. | The read is repeated after the erasure's timeout, and served if it no longer needs one. |

## What remains

- An editor that connects before the owner has noticed the crash counts as concurrent with the last writer, and the text stays until that editor leaves. No node can
  distinguish a silent writer from a crashed one at once, so a fix must erase for every new client, also beside a live writer. That was tried and undone: each open or read
  after a backspace then compacts the document, and every client that is behind downloads all of it.
- A client that continues after a seq, as an editor or beside one, gets a missed insertion that only earlier content makes deleted: a map value that loses to an earlier one,
  an insertion into a type that was deleted earlier, or a repeated insertion. Erasing after any missed edit was tried and undone, because it makes nearly every client that resumes after a crash download the whole document.

## Cost

- Such an open or read waits for a compaction and a second read: 15 s for 50 MB on three busy cores. While the owner refuses snapshots, or the gateway lacks the memory, the editor gets no page.
- If every editor loses its node at once, a client that has missed both an insertion and its deletion downloads the whole document, as after the last writer's
  departure. So does one that is offline while a new client opens the document. That took 17 s for 2 MB at 1 Mbit/s, and the client's acks waited as long. After a move it takes 0.6 s.
  The only shorter answer without the text would alter committed edits, which a session must receive unchanged.
- The same holds if the only editor's node pauses for a second and its client reconnects. Reads of 1.5 million map entries then got 503 after 4 s until the erasure had ended.
- A read that reaches a new owner before any editor's node has subscribed there can still compact a document that is in use.
- A clean document that has earlier edits, and exceeds the first page or 64 KiB with its snapshot, is checked once by each node, for each period with editors.
  Its editors wait for that check. A model tester opened 400 such documents of 940 KB at once, with three nodes on five cores. The longest sync took 30 to 38 s and the median 20 to 27 s.
  The longest took 11 s while the wait had a limit of 3 s, and 3.4 s with 6312968.
- An open merges up to 64 KiB on the event loop. A node's first editor of a Yjs document sends one more `Interest`.

## Tests

| Subject | Test |
|---|---|
| The crash | `TestReadersGetNoDeletedTextAfterTheWritersNodeCrashes` |
| Slow and failed erasures | `TestEditorGetsNoDeletedTextDuringASlowErasure`, `TestEditorRepeatsAFailedErasure`, `TestReadersBesideAnEditorGetNoDeletedTextDuringASlowErasure` |
| The merge | `TestEditorGetsNoLosingMapValue`, `TestResumedEditorGetsNoDeletedText` |
| The move | `TestNewEditorAfterAMoveCompactsNothingBesideAConnectedWriter` |
| Refused reads | `TestReadSucceedsAfterAnErasureThatOutlastsTheMailboxLimit`, `TestReadSucceedsIfItsOwnerLearnsOfAnEditorDuringTheErasure` |
| Bounds of the cost | `TestResumedEditorGetsOnlyTheEditsThatItMissed`, `TestEditorOpensADocumentWithoutDeletionsWithoutAnotherRequest` |
| Expected to fail | `TestResumedEditorGetsNoMapValueThatLostToAnEarlierEdit`. These depend on timing: `TestEditorGetsNoDeletedTextBeforeTheOwnerNoticesACrash`, `TestResumedEditorOnASlowLinkGetsItsAckSoonAfterAnErasure` |

## Outcome

0.4.0 [syncs providers by state vector, and answers other readers from the merged document](../decisions/provider-sync.md). That closes the losing map value for every reader,
and the crash and the slow link for providers. The tests of those three are ordinary tests.

The crash remains for reads and plain sessions, which must return a live writer's edits unchanged and cannot tell a silent writer from a crashed one.
`TestPlainSessionGetsNoDeletedTextBeforeTheOwnerNoticesACrash` is expected to fail. A plain session that has missed deleted content still downloads the whole document, as after any compaction, but
[its acks overtake that download](../decisions/page-fragments.md).
