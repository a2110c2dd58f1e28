# An edit that the first release stored was applied again under the next user

## Symptom

A model acting as an independent tester found it. Alice's edit was applied and its ack was lost. Bob then used the browser with the newer library, and the document got the edit a second time.

## Cause

The first release stored no author, so any user may send its queues. A session whose client ID belongs to another subject writes under an alias, whose window is empty.

## Fix

A queue without an author is sent with `Append.refuses_alias`. If another subject has the client ID, the answer is `client_id_taken`, and the queue stays in the store for that user.
This also covers queues from a profile that never had a token.

A first version sent the first edit over HTTP, which never uses an alias. It worked, but needed a second path for edits.

Cost: nodes of 6312968 refuse the field, so such queues wait until the nodes are upgraded.

## Tests

In `sdk/typescript/test`: `stored-authors.test.ts`, "the next user does not repeat an applied edit", and `released-stores.test.ts`, which opens the stores of both releases.
