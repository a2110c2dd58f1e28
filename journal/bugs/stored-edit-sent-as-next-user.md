# A stored edit was sent as the next user's

## Symptom

A model acting as an independent tester found it. Alice's sign-in ended, she typed into a new session, and Bob signed in on the same page. The document attributed her edit to Bob.

## Cause

The store attributed the edit to Alice, but the session took the subject of its first token, however late that came, and overwrote the store's.

## Fix

At its first edit, a session with a store and no subject notes the last user (of its client, or else of the browser profile) and asks for a token at once.
If that request succeeds, the edits belong to its subject. If it fails, they are stored as the noted user's. If that user was the client's own, another user's token ends the session with `permission_denied`.
The first version also did that for the profile's last user, which was [a new bug](failed-token-shows-previous-draft.md).

Always taking the last user was rejected, because it gives Alice what Bob types before his first token arrives.
A client without a store keeps the old rule, since a server may use one client with a different subject for each document.

Still open: if one client passes from Alice to Bob, and Bob types while his first `getToken` fails, the library sees exactly the calls of the case above, so no rule is right for both.
The `subject` option, or a new client for each user, removes that doubt. The expected failure is "a client's next user types while their first getToken fails".

## Cost

A session asks for a token at its first edit.

## Tests

In `sdk/typescript/test`: `stored-authors.test.ts`, and `persistence.test.ts`, "an edit stays with its user".

## Outcome

Fixed by [a fixed subject and one hand-over](../decisions/store-hand-over.md).
