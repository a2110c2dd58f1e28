# A sync step 2 with a gap stores half of a change (open)

**Found by** an independent test.

**Symptom.** Offline, `y-indexeddb` fails to store a paste, and then stores the replacement of a saved word. After a reload the word is deleted for everybody, and its replacement stays pending.

**Cause.** Yjs has applied that half in the author's `Y.Doc` already. Its sync step 2 has one set of deletions for all its changes, and `SplitPending` stores that beside the pending insertions.

| option | why not |
|---|---|
| Hold the deletions until the gap closes | It never closes, and the cache sends the same state at each connection. That browser would never again store an offline deletion, agree with the document, or report `synced` |
| Hold only the deletions next to a pending insertion | A replaced element's children are not next to it. A later change that only deletes leaves nothing pending at all |

The node cannot tell which deletions belong to the lost change, and cannot undo them at the client. The cache must stay a prefix of its updates.

**Test.** `TestStateWithAGapStoresNoHalfOfAChange` is expected to fail.
