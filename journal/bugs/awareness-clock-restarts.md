# A second provider of a Y.Doc had no visible cursor

## Who found it

A model acting as an independent tester.

## How it showed

An application destroyed a provider and created another for the same `Y.Doc`. Its cursor was still invisible after 40 s.

## Cause

The new `Awareness` has the same ID and starts at clock 0. A `y-websocket` peer remembers the last clock of a removed state, and
ignores every state up to it.

## Fix

The provider remembers the last `Awareness` of each `Y.Doc`, and continues its clock.

## Cost

None is known. Nothing was measured.

## Test

"y-websocket shows the awareness of a second provider of one Y.Doc" in `sdk/typescript/test/yjs-lifecycle.test.ts`.
