# A stale replica suspended an intact document, and an older tombstone then hid it

**Found by** a model acting as an independent tester. It is a regression from [serving only the registered group](older-document-blocks-registration.md).

**Symptom.** Two revivals of a home shard each missed a creation of one ID. A replica of the older document registered first, and the newer one, which had lost no disk, was suspended.
When the older one's tombstone returned, the newer one answered `deleted` permanently. That affected 20 and 14 of 27 documents in two runs.
With all three older disks mounted, the older content replaced 22 of 27 serving documents.

**Cause.** Only a group of an equal generation replaced a tentative registration. A recovering quorum confirmed its registration before it was allowed to serve.
A suspended replica never sent its record again.

**Fix.**

- A group with a quorum also replaces a tentative registration of a lower generation. The replaced group is erased, as if it had returned second.
  A recovering group that predates two revivals does not replace it, because the other may have served between them.
- The registration of a recovering group stays tentative until every node has registered its documents. The group confirms it before it recovers, and `bivane revive` does before it revives an older document.
- A suspended replica registers its group in place of a tombstone from before the revival that preceded its creation. A later deletion still erases it.

**Cost.** One more write and read of the home shard to revive a document that predates two revivals of that shard. The older tombstone answers, also to a backup, until the suspended replicas' next check, which runs every 10 s.
While a node has not registered its documents, a returned replica that conflicts with another regained group stays in recovery instead of being suspended.

**Tests.** `TestStaleReplicasDoNotSuspendAServingDocument` and `TestOlderTombstoneDoesNotHideASuspendedDocument` fail without the fix.
`TestReturnedQuorumReplacesALoneReplicaOfAnOlderDocument` covers disks that return. `TestReturnedDocumentWaitsForTheNodesOfAServingOneWithItsID` and
`TestRevivalOfAnOlderDocumentDoesNotEraseItsUnregisteredSuccessor` relied on the bug to suspend the newer document. They now confirm the older registration first, and keep their assertions.
