# One refused stored edit ended every later session

## Symptom

A model acting as an independent tester found it. After an edit got `document_too_large`, each new session of that document in that browser ended with the same error before it had submitted anything.

## Cause

A session ended with any terminal error of a restored queue, and the queue stayed in the store.

## Fix

The session warns, sets `state.refusal`, keeps `isSaved` false, and tries the queue again at doubling intervals. Its own edits go ahead after the first attempt.
Holding them behind the refused queue was rejected, because the refusal may last for ever. Cost: a refused edit that is accepted later follows newer ones.

## Tests

In `sdk/typescript/test`: `persistence.test.ts`, "a refused stored edit leaves the session open and unsaved".
