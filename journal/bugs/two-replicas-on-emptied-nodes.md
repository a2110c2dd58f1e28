# Returned disks cost new documents their quorum

**Found by** an independent test.

**Symptom.** Two nodes ran on empty disks, and clients created documents before the operator revived the lost ones. Those documents kept two replicas on the temporary
disks while status was healthy, and lost their quorum when both nodes got their original disks.

**Cause.** Only the choice of new nodes knew that emptied nodes count as one failure domain. Nothing looked at the replicas that documents already had.

**Fix.** `Placer.ListSurplusEmptied` names the voters that break the rule and can be replaced. Repairs of open and closed documents and the census all ask it, so status counts
such a document as under-replicated until it has moved. A document does not return to its home sites while that would break the rule again.

**Cost.** For 24 hours, a document with two replicas on those nodes gives one up, even if the nodes have their original disks again.

**Test.** `TestDocumentsThatPrecedeARevivalKeepOneReplicaOnEmptiedNodes`.
