# One edit with a client_seq above 2^53 blocked every TypeScript reader

## Symptom

A model acting as an independent tester found it. Each session stopped before the page with that edit, and reconnected without end.

## Cause

The generated decoder throws for an integer that a `number` cannot hold, and another client chooses its own client_seq.

## Fix

Frames are decoded with a reader that limits such integers to `Number.MAX_SAFE_INTEGER`. Making the field a `bigint` would have changed the public type of `Edit`. Cost: `clientSeq` is inexact for those edits.

## Tests

In `sdk/typescript/test`: `frame-assembler.test.ts`.
