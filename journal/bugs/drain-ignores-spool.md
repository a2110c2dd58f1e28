# A drain and the check of labels ignored the spool

**Found by** an independent test, with real nodes.

**Symptom.** Twenty documents were deleted during an outage of the archive, and their nodes were then drained and removed. None could be restored with its last edits.
A drained node also started without its label, although it had twenty labelled objects, and uploaded them later. 0.4.0 has no spool, so it lost those edits at the deletion, and kept no labelled content.

**Cause.** Both rules counted only replicas, and the [spool](deletion-loses-unarchived-edits.md#a-deletion-during-an-outage) outlasts those.

**Fix.** A drain and a removal wait until the node's spool is empty, as they do for queued y-websocket updates. A node refuses to start without the label of a spooled object.

**Cost.** Such a node can be removed during the outage only with `--lost --force`. Passing the spool to another node would avoid that, and was not built: the sender does not know which failure domain has the other copy.

**Tests.** `TestRemovalWaitsForTheUploadOfTheSpool` and `TestStartFindsTheMissingLabelOfASpooledObject`.
