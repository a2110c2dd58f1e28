# Pending Yjs insertions froze each owner of their document

## Who found it

An independent test.

## How it showed

3.6 MB of valid insertions by 300,000 Yjs clients, all pending, and then 256 keystrokes froze the owner for 25 to 40 s, and each next owner likewise.

## Cause

`Frontier.Add` integrated all pending clients again for each edit of an awaited client. The limit of 65,536 pending runs was tested before an edit, so one edit could exceed it without bound, and
edits before the index started were not counted. Adding runs to a list, and searching a chain of pending clients for an edit that only repeated its end, were quadratic too.

## Fix

- Each blocked client waits in a heap under the one client that it needs, so an edit visits only the clients that it releases.
- A check searches only for elements that are not pending yet. If it passes, the edit applies all that it visited.
- A client's pending runs are two sorted lists, of which only the short one takes single insertions.
- Each of up to 256 parked updates may search a whole chain of pending clients, so their check pauses after 16,384 runs (`TestCostlyCheckOfParkedUpdatesTakesSeveralTurns`).
- The limit counts the runs that the edit adds, and an edit with more than 128 entries starts the index.

The checkpoint's format is unchanged, and the index of a stored document has no limit.

## Cost

`BenchmarkScalingOfFrontier`, one run on a loaded machine, in µs for each entry at 20,000 and 200,000 entries: pending clients 3.0 and 2.7, a chain 3.2 and 5.5, descending insertions 5.5 and 4.4,
random ones 4.1 and 8.4, keystrokes 0.5 and 0.4. An edit that only inserts and would exceed the limit is now refused, where the next one was.

## What remains

One edit is still indexed in one turn, in time that is linear in its Yjs clients: 0.2 s for 300,000 with the checkpoint, and 1.2 s for 1.5 million (18 MB), in one run.
The next owner decodes that checkpoint in 0.35 s. A fix must divide the check, the addition and the checkpoint into steps. `TestEditWithManyYjsClientsIsIndexedInSeveralTurns` is expected to fail.
A refused edit may search a whole chain of pending clients, [at its tenant's expense](refused-yjs-edits-have-no-cost.md).

## Test

`TestKeystrokeDoesNotVisitPendingClients` and `TestFrontierAgreesWithADocumentInAnyOrder` in `internal/format/yjs`. `TestOneEditCannotExceedTheLimitOfPendingInsertions` and
`TestDocumentThatWasStoredBeyondTheLimitOfPendingInsertionsIsServed` in `internal/document`.
