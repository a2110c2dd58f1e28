# A terminal error of getToken was ignored at a refresh

## Symptom

A model acting as an independent tester found it. `getToken` threw a terminal `BivaneError`, and the session went on saving edits until its old token expired.

## Cause

`refreshToken` returned silently after an error that it would not retry.

## Fix

It ends the session with that error. That includes the `permission_denied` for a token of another user. Cost: none.

## Tests

In `sdk/typescript/test`: `terminal-errors.test.ts`, "a terminal error of getToken at a refresh ends the session".
