# A fixed subject, and the store as the only hand-over

## Whose edit it is

**Problem.** Without the option `subject`, the library guessed an edit's author from the last token of the session, the client or the browser profile. Each guess was wrong for some order of
sign-in and typing, and three such bugs were open.

No guess can be right for a page that has never had a token, because nothing then distinguishes the two users. So `getToken` now requires `subject`, and the guessing is deleted. Pinning the subject at the first token
would have kept programs without the option working, but not that case. Queues of earlier releases are still read with the author that they stored, and one whose author was presumed still refuses an alias.

## Subdocuments

**Problem.** An unloaded subdocument stayed open until it was saved, and passed its updates directly to each later instance. That was a second path beside the store, with states for retained, inherited and obsolete instances.
`disconnect()` forgot some of them, and n reloads offline held n² copies.

Now an unload closes the instance, and the next one claims its queue from the store, as after a page load. A move may open the new instance first, so that one claims again when the old one closes.

| question | options | choice |
|---|---|---|
| How does `isSaved` learn that a closed instance's queue is saved? | Watch each queue. Another tab can send it, and a listing omits claimed queues, so its absence proves nothing. | The provider opens a session without a `Y.Doc`, which claims and sends the queues like any other. Its own `isSaved` is the answer. |
| Which sessions get a store in memory by default? | All. But the documentation told an application without a store to submit `listPendingEdits()` again, which would then apply them twice. | Only those of a provider, whose updates are idempotent. |
| What if the store fails? | Switch to memory at the first failure, which would give up on a full quota that is freed a moment later. | Retry as before, and move only what is unwritten at the close into memory. |

The seeded test of subdocuments now also fails the store's writes and changes the network between its steps.

## A lost database

A queue must never have a later edit without the earlier ones. The IndexedDB store therefore keeps references to the batches of its open queues, and writes them in the transaction that creates a new database.
A connection that has ended without an event is found by the `InvalidStateError` of the next transaction.

## What an independent test found

| fault | cause | fix |
|---|---|---|
| With two tabs, clearing the site's data lost one tab's earlier edits and kept its later ones | Only the tab that creates the database gets the upgrade transaction | Every opening writes the held batches that the database lacks, before any other operation |
| An unloaded subdocument counted as saved while the store could not be read | A failed claim looked like an empty store | The client remembers the queues that it has released with edits, and repeats a failed claim while there is one. Repeating every failed claim would leave `isSaved` false for ever where IndexedDB never works |
| The documented sign-out neither exported nor discarded what was typed after `permission_denied` | An ended provider writes to a new queue, which only its own `destroy()` released | The client's `close()` releases it too, and a closed client starts no queue |
