# Sessions and requests outlived client.close()

## Symptom

A model acting as an independent tester found it. While `getToken` did not answer, they ended 9 s after `close()`.

## Cause

They noticed the close only through the connection, or at the start of their next attempt. A backoff delayed them in the same way.

## Fix

The connector has a `closeSignal`, which ends sessions at once and interrupts a request's wait for a token or a retry. A session's token request still finishes, because it names the author of stored edits. Cost: none.

## Tests

In `sdk/typescript/test`: `terminal-errors.test.ts`, "close ends the sessions and requests".
