# A stored edit was sent as the next user's

## Symptom

A model acting as an independent tester found it. Alice's sign-in ended, she typed into a new session, and Bob signed in on the same page. The document attributed her edit to Bob.

## Cause

The store attributed the edit to Alice, but the session took the subject of its first token, however late that came, and overwrote the store's.

## Fix

At its first edit, a session with a store and no subject notes the last user (of its client, or else of the browser profile) and asks for a token at once.
If that request succeeds, the edits belong to its subject. If it fails, they belong to the noted user, as they do after a reload, and another user's token ends the session with `permission_denied`.

Always taking the last user was rejected, because it gives Alice what Bob types before his first token arrives.
A client without a store keeps the old rule, since a server may use one client with a different subject for each document.

Cost: if the very first `getToken` of a new user fails while they have typed, the library cannot tell them from the previous user. The `subject` option removes that doubt.

## Tests

In `sdk/typescript/test`: `stored-authors.test.ts`, and `persistence.test.ts`, "an edit stays with its user".
