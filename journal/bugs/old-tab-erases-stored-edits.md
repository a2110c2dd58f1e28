# A tab with the first release erased newer stored edits

## Symptom

A model acting as an independent tester found it. A page that still ran the library of 4039bb0 claimed a Yjs queue of the newer one, got `client_seq_gap` and deleted it.

## Cause

All releases used the same keys and locks, and the first one ignores a queue's metadata, including its author.

## Fix

New queues have their creation time in an array, which is outside the key range that both released libraries claim, and their copies in `localStorage` have another prefix. Both forms are read.
A new schema version was rejected because an open tab blocks it, and a new database because applications delete the old one at sign-out.

Cost: after a rollback of the library, new queues wait in the store until it is upgraded again. Queues that 6312968 writes remain visible to 4039bb0.

## Tests

In `sdk/typescript/test`: `released-stores.test.ts`, "a tab with a released library finds none of the current queues".
