# After a restore, one stored edit blocked every later edit

## Symptom

A model acting as an independent tester found it. The restored document ended before the seq that the stored edit knew. Neither that edit nor any later one of the browser was applied, and there was no warning.

## Cause

A node treats a `known_seq` beyond the document's end as 0, and answered that with a retryable error once clients had expired. The library repeated the same value for ever.
The session that resends a queue had no listener for its warnings.

## Fix

A resent edit carries the lower of its stored seq and the document's. A document that ends before the stored seq cannot have the original attempt, so this is safe.
The warnings of a resend now reach the session or the client. Cost: none.

## Tests

In `sdk/typescript/test`: `persistence.test.ts`, "a stored edit is applied after a restore" and "a session reports the failures that delay its stored edits".
