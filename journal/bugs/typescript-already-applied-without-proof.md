# The TypeScript library took already_applied as proof for other bytes

## Symptom

A model that checked this library for a mistake of the Go library found it. A session with an application's `clientId` that started again at client_seq 1 stored its edits. The next session got `already_applied` for them, deleted them and reported `isSaved`.

## Cause

The resend assumed that nobody else had used the queue's client_seqs. The outbox also accepted a `next_client_seq` beyond the edits that it had sent.

## Fix

`QueueMetadata.ownsClientSeqs` is true for a generated client ID, or once an edit has an ack, for which the node has compared the bytes. Without it, `already_applied` leaves the queue in the store, with a warning and `state.refusal`.
For queues of the released libraries, the form of the ID decides. The outbox confirms only edits that it has sent. Cost: none.

## Tests

In `sdk/typescript/test`: `persistence.test.ts`, "after already_applied", and `terminal-errors.test.ts`, "already_applied confirms no edit that the session has not sent".
