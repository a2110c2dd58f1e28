# A saved y-websocket update is not replayed into a document that barely fits (open)

**Found by** a model acting as an independent tester.

**Symptom.** With `memory_mb = 256` and documents that decode to 76 MB, an update stayed in `YJS_UPDATES` after SIGTERM and a restart (YWS-3). It is kept, but on one disk only.

**Cause.** From reading, the replayer does not use the [reload queue](bug-held-yjs-updates-of-large-documents.md).

**Fix.** None was tried.

**Test.** It has none yet.
