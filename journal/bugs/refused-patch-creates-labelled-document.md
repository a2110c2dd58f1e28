# A refused write creates a labelled document before the finalization

**Found by** an independent test.

**Symptom.** `PATCH /yjs/{id}?residency=` got `upgrade_pending` and had created the document with the label. After a rollback 0.3.0 moved it to a node without the label, which then could not be upgraded.

**Cause.** Only the gateway's tier checked the cluster version, and a creating read skips that tier at the node that routes the document.

**Fix.** The creation itself runs the same check, so it covers every kind of request. There is no cost.

**Test.** `TestReadCreatesNoLabelledDocumentBeforeTheFinalization`.
