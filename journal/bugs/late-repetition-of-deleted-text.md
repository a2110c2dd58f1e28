# A late repetition gives a provider deleted text (open)

A model acting as an independent tester found this in 0.4.0 before its release. It is open.

## How it showed

A seeded workload on four processes marked some insertions as secrets, and searched the pages of each provider for those that had been deleted before it connected. One run found one.

A y-websocket client typed while its node was paused. Its updates reached the document through another node, the secret was deleted, and a provider connected and got a clean difference.
Five seconds later the first node resumed, read the updates from its socket, and appended them, because its room was eight seconds old. The provider received those edits unchanged.

## Cause

The [sync by state vector](../decisions/provider-sync.md) covers only what a provider has missed. Later edits pass through, and nothing keeps an edit from repeating an insertion.
The release of a parked update can do so too, by reading. A y-websocket client is not affected, because its room forwards only what is new.

## What was tried

| Option | Result |
|---|---|
| Each session keeps the state vector that it started with, and gets later edits without the elements below it | Built. It passed 8 cases: a merged, an outdated, a current and a compacted start, each with a small and a large edit. But a resumed session took 3.4 KB with 100 past authors, 33 KB with 1,000 and 149 KB with 4,096, against about 1 KB. A sorted slice would roughly halve that. Not kept. |
| The sessions of a node share one vector | Not built. A session that has missed nothing causes no merge, so only its client's vector is known, and another session cannot trust that. |
| The owner drops the repeated elements | Not built. A retry is compared with the logged bytes, and the owner's index may lag behind a keystroke. |
| The owner notes in the edit which clocks it repeats, and gateways omit those | Not built. It needs no memory for a session, and looks like the right fix. It changes the log and backups, and every insertion would wait for a current index. |

While a writer is connected, the same token can get the same text with a plain read. That is why the first option was not worth its memory.

## Test

`TestLateRepetitionGivesAProviderNoDeletedText` is expected to fail.
