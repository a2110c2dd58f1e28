# The next editor received deleted Yjs text

A model acting as an independent tester found this. 6312968 has it too. It is fixed in part.

## How it showed

A writer typed and deleted a secret, its node got SIGTERM, SIGKILL or SIGSTOP, and it did not reconnect. The next `YjsProvider` received the secret
in its pages. So did a viewer beside a new y-websocket editor. 36 of 36 such cases leaked.

## Cause

A node that stops or crashes does not compact for its writers. Only a viewer or a read made that up, and only while no editor was connected.

## Fix

The owner records the seq of the first read after a period without an editor, and reports it in `Page.seq_before_editors`. A gateway erases before it
serves a page if an edit up to that seq has a deletion, or if those edits exceed the page or 64 KiB. The edits of an editor's own client ID and subject do not count.

An editor keeps its session, so its appends keep their order and do not wait. `OpenOptions.AcceptFirstPage` discards the first page, and the session
reads again after the erasure, or after 3 s.

## What remains

- An editor, or a reader beside one, gets the deleted text if the erasure fails or takes over 3 s, because its open must not depend on a compaction.
- With an editor connected, content that no edit deletes does not start an erasure: a losing map value, or an insertion into a deleted type. Only a merge of the
  whole document finds it, which would delay most opens.
- An editor, or a reader beside one, that continues after a seq starts no erasure. A second model tester showed that it otherwise downloaded the whole document after
  each change of owner, which took 17 s for 2 MB. `TestResumedEditorGetsOnlyTheEditsThatItMissed` requires the short download, and expects the leak.
- Without an editor, a read whose erasure ends after 3 to 4 s gets the retryable 429 from the mailbox instead of its page. No fix was tried.
- An editor that connects before the owner has noticed the crash counts as concurrent with the last writer. The text stays until that editor leaves.

## Cost

- Such an open waits for a compaction and a second read. A reader beside an editor waits at most 2 s. After 3 s, a third model tester always got 429 from the mailbox.
  It was first refused meanwhile, which a second model tester saw last 25 s for 50 MB.
- A new owner starts without editors, so the first open or read after a move or a failover can compact a document that is in use.
  A client that is offline at that moment then downloads the whole document: 17 s for 2 MB at 1 Mbit/s. The owner could skip it if it knew that an editor has resumed.
- A clean document whose earlier edits exceed the first page or 64 KiB is checked once by each node, for each period with editors.
- An open parses up to 64 KiB of edits on the event loop.

## Tests

`TestReadersGetNoDeletedTextAfterTheWritersNodeCrashes` fails without the fix. `TestEditorOpensWhileDeletedTextCannotBeErased` and
`TestEditorOpensADocumentWithoutDeletionsWithoutAnotherRequest` bound the cost. `TestEditorGetsNoDeletedTextDuringASlowErasure`,
`TestEditorGetsNoLosingMapValue` and `TestEditorGetsNoDeletedTextBeforeTheOwnerNoticesACrash` are expected to fail. The last depends on timing.
