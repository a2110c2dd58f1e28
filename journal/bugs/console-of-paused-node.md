# The console stayed green while its node was paused

## Who found it

A model acting as an independent tester.

## How it showed

25 s after its node had been paused, the console showed every site as healthy and no notice.

## Cause

A refresh failed only at its timeout of 60 s, which a large cluster needs.

## Fix

After 5 s without an answer, the page says that the status is out of date and dims it. The request keeps its timeout.

## Cost

None is known. Nothing was measured.

## Test

"reports that its node is paused" in `web/console/test/console.test.ts`.
