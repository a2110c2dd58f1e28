# An edit from a page that never connected was reported as expired

## Symptom

A model acting as an independent tester found it. In a document that had once had 17,000 clients, an edit typed in a page that was loaded offline got `client_expired` for ever, although it had never been sent.

## Cause

The queue had no `knownSeq`, so it was sent with 1, which is below every expiry watermark.

## Fix

Documents no longer forget clients, which removes the cause except where 6312968 has already forgotten some. For those, the library now has proof that an edit cannot have expired.
While a session's `knownSeq` is being written, it sends `known_seq` 0, which no release forgets. A queue that is stored without one therefore takes the document's current seq, and stores that before it is sent.

Queues of the released libraries lack this proof, and still get `client_expired` there. `state.refusal` now reports that.

Cost: one more Open and one write for each such queue.

## Tests

In `sdk/typescript/test`: `persistence.test.ts`, "an edit of a session that never connected cannot have expired" and the two tests after it.
