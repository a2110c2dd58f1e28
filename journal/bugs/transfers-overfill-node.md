# Admitted transfers overfilled a node

**Found by** a model acting as an independent tester.

**Symptom.** 60 concurrent moves filled a disk that had become low meanwhile, and its node stayed down. 700 took a node with `max_replicas = 1100` to 1,563 replicas.

**Cause.** Only a reservation checked the capacity, and it holds none.

**Fix.** A full node refuses each chunk of a new replica and discards its import, [as a draining one does](move-onto-drained-node.md).

**Cost.** The bytes of such a move are wasted. Placement may try it again once the discarded imports have freed the space.

**Test.** `TestNodeThatFillsDuringATransferGetsNoReplica`.

## Repairs

**Symptom.** After the loss of one site, repairs filled a second node's disk. When a low disk ended repairs too, a second model tester saw 60 of them discarded
and restarted every 50 s, with none finishing.

**Fix.** The first chunk names the size of the state, and the import reserves twice that of the space above the low-disk threshold (`migration/disk_budget.go`).
A node refuses a state that does not fit. A low disk now ends repairs too.
On real processes, the first case left the node running with 46 MiB free. In the second, repairs finished until 205 MiB were free, with a threshold of 200.

**Cost.** One field in wire format 3.
The state for a replica that the node already has is never refused, just as its edits are not.

**Tests.** `TestRepairAddsNoReplicaToADiskThatHasBecomeLow` and `TestConcurrentRepairsUseOnlyTheSpareDiskSpace`.

## One refused size kept a node full

**Found by** a model acting as an independent tester, as a regression of that fix.

**Symptom.** The only spare node had 179 MiB above its threshold, and refused the repair of a document of 100 MiB. It stayed `full`, creations got 503, and small documents stayed unrepaired.

**Cause.** A refusal made the node `full` for 15 s, so that owners would choose another, and each retry renewed that.

**Fix.** A refusal sets no flag. The node that asked skips the refusing node for that group for 30 s. The largest import counts 1.5 times, and states of one chunk
may take 1/32 of the spare space between two measurements, whatever is reserved.

**Cost.** One more field in wire format 3. A node refuses a document that would fit once but not 1.5 times.
Documents above 64 KiB may wait for a large import, and for 30 s more.

**Tests.** `TestRefusedSizeAffectsNoOtherDocument`, `TestDocumentThatDoesNotFitTwiceIsRepaired` and `TestLargeImportLeavesBoundedSpaceForSmallStates`.

Another model tester showed that a move then failed although another node of its site had space. Moves and returns now skip the refusing node too
(`TestMoveUsesAnotherNodeOfItsSiteAfterARefusedSize`).

## No status explained a refused repair

**Symptom.** If the only spare node refused a document's size, the document stayed under-replicated, and every node was `healthy`.

**Fix.** A node reports the size of the last repair that it has refused, for two minutes. Status turns that into a problem while any document is under-replicated. No placement depends on it.

**Cost.** One field of the node's status. The problem may name a node whose refusal another node has made up for.

**Test.** `TestStatusExplainsARepairThatNoDiskHasSpaceFor`.
