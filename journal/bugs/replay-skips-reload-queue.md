# A saved y-websocket update is not replayed into a document that barely fits

**Found by** a model acting as an independent tester.

**Symptom.** With `memory_mb = 256` and documents that decode to 76 MB, an update stayed in `YJS_UPDATES` after SIGTERM and a restart (YWS-3). It is kept, but on one disk only.

**Cause.** The replayer did not use the [reload queue](held-yjs-updates-of-large-documents.md).

**Fix.** After a load has failed for memory, the replayer uses that queue. A record whose document fails three times gets one attempt in each further pass, and is then
[retained](yjs-dependency-waits-at-another-node.md). A minute after the first failure, the reload of a retained record may exceed the budget, as that of a held update may.

**Cost.** A restarted node can exceed its budget by one document, for the time of its load and its appends.

**Test.** `TestSavedChangeIsReplayedIntoADocumentThatBarelyFits`.
