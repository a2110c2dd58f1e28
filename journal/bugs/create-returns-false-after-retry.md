# TypeScript's `create` returned false for a document that the call had created

**Found by** a model acting as an independent tester, on real processes.

**Symptom.** The only `create(id)` of a new ID lost its response in a connection reset, and resolved with false. An application that initializes a document only after true never did.

**Cause.** A document's record keeps the ID of the request that created it, but the entry node drew a new one for each attempt of the client.

**Fix.** The library draws `Create.creation_id` once for each call, and the node uses it as the request's ID. Racing calls have different IDs, so at most one reports the creation (I6).
Nodes of 6312968 refuse the field with `invalid_request`, and the library then repeats the request without it.

**Cost.** One field in the client protocol. At an earlier node, `create` takes one more round trip and keeps the bug. Two calls draw the same ID with a probability of 2⁻⁵³.
Go's `Create` and HTTP's `PUT` send no ID, and behave as documented.

**Tests.** "create reports a document that its earlier attempt created", "create works at a node that refuses creationId" and `TestCreationIDBecomesTheRequestID`.

## Outcome in 0.4.1

A review found that Go's `Create` sent no `creation_id`. It now does (`TestAttemptsOfCreateShareACreationID`). An HTTP `PUT` has no such parameter, so its repetition still answers 200 (`TestRepeatedPutReportsTheCreationOfItsLostAttempt`, which is expected to fail).
