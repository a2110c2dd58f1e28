# The TypeScript library reported an applied edit as refused

## Symptom

A model acting as an independent tester found it. An edit was applied, its ack was lost, and the next Open was refused. `append` rejected with a plain `permission_denied`.

## Cause

Only the answer to an Append was checked for earlier attempts. Errors of the Open, of `getToken` and of `close()` reached the pending edits unchanged.

## Fix

Each of those errors has `isOutcomeUnknown` if a pending edit was ever sent. Appends behind an Open whose token was refused do not count, since the node ignores them.
These are marked too: `client_expired`, an `already_applied` that confirms nothing, `timeout`, a request that `close()` interrupts, and the error of an edit that the store will send again. Cost: none.

## Tests

In `sdk/typescript/test`: `terminal-errors.test.ts`, and the last test of `persistence.test.ts`.
