# A tab's stored Yjs edit waited behind another tab's refused paste

## Who found it

A model acting as an independent tester.

## How it showed

Two tabs had a nearly full document open. Offline, one pasted more than fits and the other typed a word. After both had closed, a connected client never stored the word.

## Cause

The sender [lets no queue overtake a refused one](provider-deletion-overtakes.md) that its author saw, and assumed that of every older queue.

## Fix

A provider records the queues that it has taken into its `Y.Doc` in `QueueMetadata.adoptedClientIds`, and its queue waits only for those. A queue of a released
library has no such list, and waits for all. The list also names a queue of the first release, which has no metadata and which a deletion used to overtake.

## Cost

A queue's metadata lists the queues that it has adopted.

## Test

"after a refused queue" and the test after it in `sdk/typescript/test/yjs-background.test.ts`.
