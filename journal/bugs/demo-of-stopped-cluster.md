# The demo showed a stopped cluster as live

## Who found it

A model acting as an independent tester.

## How it showed

With all nodes down, the panes said "Offline", but the map still gave the owner and its epoch as current.

## Cause

A failed lookup of the location changed nothing on the page.

## Fix

The owner is labelled as the last known one until a lookup succeeds.

## Cost

None is known. Nothing was measured.

## Test

"does not show a stopped cluster as live" in `web/demo/test/demo.test.ts`.
