# A browser repeated a snapshot, and its first copy overwrote a later one

**Found by** a model acting as an independent tester.

**Symptom.** A snapshot's connection broke while a node with slow links forwarded it. The call succeeded, as did a correction for the same seq. A later read returned the first snapshot (I11).

**Cause.** Chromium resends a request whose reused connection closes, and `fetch` reports nothing. The copy had `is_retry=false`, so it did not raise the fence count.

**First fix.** The TypeScript library sent `is_retry=true` with every attempt. A second model tester showed that periodic snapshots then starved any snapshot or manual move
that took longer than their period. With a period of 2 s, 1 MB at 4 Mbit/s timed out, and with 250 ms, moves did.

**Fix.** A first attempt carries the location's `snapshot_index`, and raises no count. The invariant is that an attempt for seq S with index V has no effect once the
document has a snapshot of at least S other than V. Neither the seq nor the index of a document's snapshot decreases, so that condition is permanent.

| Result of the attempt | What excludes its copies |
|---|---|
| Success | It has written such a snapshot, or has found one, or is obsolete. |
| Terminal error | The library repeats it with `is_retry=true`, and reports that result. |
| Retryable error or none | The count has changed, or the retry raises it. |

An attempt that finds another snapshot at S succeeds. That one was applied during the call, so the order in which it came second is a valid one.
A Yjs document that still lacks an attempt's content proves that no copy has succeeded, so the node advances V to the snapshot that it has read.
Refusing that attempt was tried first, and a third model tester showed that a node's own compaction then made a slow import fail.
A retry keeps V. That tester had shown that it otherwise overwrote a snapshot that followed its applied attempt, as in 6312968.

| Rejected option | Reason |
|---|---|
| A fence for each seq, and one for moves | An attempt with another count could succeed, against the documented rule. Periodic snapshots of an idle document would still starve a slower one. |
| Refusing the second of two concurrent snapshots at S | Clients that all write a snapshot at S would fence each other's retries. |

**Cost.** The API has one more parameter and location field. A refused TypeScript snapshot is uploaded twice. Of two concurrent ones with the same seq, the first to arrive stays.
Against nodes of 6312968, the library still raises the count with every snapshot.

**Tests.** `sdk/typescript/test/repeated-snapshot.test.ts`, and `testLateYjsSnapshots` in `internal/gateway/endtoend`.
