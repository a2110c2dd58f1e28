# A room opens before its node knows of the document's label (open)

**Found by** reading the code. The tests then showed both symptoms at a gateway with an in-memory service. Neither has been seen on real nodes.

**Cause.** A handshake that names no residency looks up the document's label only if the node has the cluster entry which says that a label which it lacks is in use. The creation of a label's first document publishes that entry,
and does not wait for it to spread. Until it arrives, the node opens the room itself. If an update is still unstored when its connection ends, there are two outcomes:

- The room's first read has shown the label. The update stays in memory, where the node retries it, and the end of the process loses it.
- That read has had no answer. The node takes the document for unlabelled, and writes the update to its own queue on disk.

**Options.** None was built, because each changes a mechanism.

| option | cost |
|---|---|
| Write the update to the local queue in both cases | No loss, but content on a disk outside the label |
| Send the queue entry to a node with the label | It brings back the mechanism that the proxy replaced, and does not help while the label is unknown |
| Look up the label at every handshake | A read for each room in clusters without labels, and no connection while the document is unavailable |
| Also look it up whenever any site has a label that the node lacks | The same, but only in clusters with labels. Nodes publish their labels at their start. It is the best candidate |

**Tests.** `TestUpdateThatPrecedesTheEntryOfItsLabelSurvivesAStop` and `TestUpdateThatPrecedesTheEntryOfItsLabelReachesNoOtherDisk` are expected to fail.
