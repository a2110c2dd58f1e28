# A room opens before its node knows of the document's label (partly open)

**Found by** reading the code. The tests then showed both symptoms at a gateway with an in-memory service. Neither has been seen on real nodes.

**Cause.** A handshake that names no residency looks up the document's label only if the node has the cluster entry which says that a label which it lacks is in use. The creation of a label's first document publishes that entry,
and does not wait for it to spread. Until it arrives, the node opens the room itself. If an update is still unstored when its connection ends, there are two outcomes:

- The room's first read has shown the label. The update stays in memory, where the node retries it, and the end of the process loses it.
- That read has had no answer. The node takes the document for unlabelled, and writes the update to its own queue on disk.

**Options.**

| option | cost |
|---|---|
| Write the update to the local queue in both cases | No loss, but content on a disk outside the label |
| Send the queue entry to a node with the label | It brings back the mechanism that the proxy replaced, and does not help while the label is unknown |
| Look up the label at every handshake | A read for each room in clusters without labels, and no connection while the document is unavailable |
| Also look it up whenever any site has a label that the node lacks | The same, but only in clusters with labels. Nodes publish their labels at their start. **Chosen** |
| Accept the client at once, and look the label up meanwhile | A client that leaves in an outage again has either no disk or possibly the wrong one |

**Fix.** A handshake needs the label whenever some site has one that the node lacks. An independent test found the opposite fault of that lookup: the handshake of an unlabelled document waited 217 ms for its owner, and got 503 in an outage.
A label never changes, so any location record at the node now answers at once. Without one the owner is asked, and after 250 ms the home shard too.

**Cost.** In a cluster with labels, also unused ones as in `bivane dev`, the first handshake of a new or unknown document at a node waits for one of those answers.

**The second fix.** The labels of sites spread by gossip too, so a node that has heard of none with a new label still skips the lookup. It now decides again when a connection ends with unstored updates:
from the room's first read, its own records, the home shard, or the labels that it has heard of since. An entry that it may not store goes to [the queue of a node with the label](queued-update-has-one-copy.md), so it is no longer lost with the process.
That lookup delays the handover of a room that has never loaded by up to 1 s.

**Open.** A node that has heard of no site with the label, and gets no answer from the document's owner or its home shard, writes the entry to its own disk. All that it knows is also true in a cluster without labels during an outage,
where the update would otherwise be lost. Only a lookup at every handshake of every cluster would end that, by refusing all new clients during such an outage.

**Tests.** `TestNodeThatHasNotHeardOfALabelsFirstDocumentAcceptsNoClientOfIt`, `TestHandshakeOfAnUnlabelledDocumentDoesNotWaitForItsQuorum`, `TestHandshakeNeedsNoOwnerForALabelThatANodeOrItsHomeShardHas`,
`TestUpdateThatPrecedesTheEntryOfItsLabelIsQueuedAtANodeWithTheLabel` and `TestLabelThatIsLearnedAfterTheHandshakeKeepsAnUpdateOffTheDisk`. `TestUpdateThatPrecedesTheEntryOfItsLabelReachesNoOtherDisk` has the open case, and is expected to fail.
