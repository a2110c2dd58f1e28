# A large file of saved y-websocket updates kept the restarted node overloaded

**Found by** a model acting as an independent tester. It was a regression of [saving such updates at a stop](held-yjs-update-discarded-at-stop.md), and was never released.

**Symptom.** A node with `memory_mb = 256` saves 95 MiB to `YJS_UPDATES`. After each later start it fails `/readyz`, refuses reads and stores none of the updates (LOAD-1, I10, YWS-3).

**Cause.** The start read the whole file into memory. The replay then waited for admission, which that memory prevented.

**Fix.** The updates stay in the file, and the node keeps only an index of its connections. It reads a batch once the document is open. All batches together take 1/16 of the memory budget,
up to 32 MiB, plus one update. A stop copies the rest, including the batches in progress, from the old file to the new one.

An update may depend on one that is not in memory, so the replay makes passes over the file. A connection waits for 3.75 s, then 15 s, then 60 s, and the timeout advances only after a pass that has
stored nothing. After the last pass the rest is discarded, except for documents that were refused with `overloaded`. Their updates stay in the file for the next start.

**Cost.**

- Updates that can never be stored stay for about 80 s for each 1/16 of the budget that they fill, and delay the later ones in each pass.
- Those of a document that does not fit stay until a later start, or until the document is deleted.
- A single update is read whole, as an upload is, so one that exceeds a lowered `memory_mb` exceeds it during the replay.
- A connection whose batch a full document refuses is [read whole](saved-yjs-updates-discarded-or-kept.md).

**Tests.** Those of `replay_test.go` in `internal/gateway/yjsocket`. On separate processes, a file of 381 MiB was stored completely with `memory_mb = 224` and a peak RSS of 153 MiB, across two stops and a kill.
