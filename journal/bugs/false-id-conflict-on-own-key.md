# A provider reported an ID conflict with its own map key

## Who found it

A model acting as an independent tester. It was a regression from [an earlier fix](reused-yjs-ids.md), and was never released.

## How it showed

One client wrote a map key that was a number or ended in half a surrogate pair, or used a number as a root name. When the edit came back,
`state.refusal` became `yjs_id_conflict`, and `isSaved` stayed false although every edit was stored.

## Cause

The provider compared the application's unencoded names with decoded ones. It compared values by their bytes, which also differ
[between encoders](false-id-conflict-for-yrs-content.md).

## Fix

`content-equality.ts` encodes and decodes each name and value, and compares the results by the same rules as a node.

## Cost

One more decoding of each value that is compared.

## Test

`sdk/typescript/test/yjs-content-equality.test.ts` compares all pairs of equal and of different names and values.
