# Admitted transfers overfilled a node

**Found by** a model acting as an independent tester.

**Symptom.** 60 concurrent moves filled a disk that had become low meanwhile, and its node stayed down. 700 took a node with `max_replicas = 1100` to 1,563 replicas.

**Cause.** Only a reservation checked the capacity, and it holds none.

**Fix.** A full node refuses each chunk of a new replica and discards its import, [as a draining one does](bug-move-onto-drained-node.md).

**Cost.** The bytes of such a move are wasted. Placement may try it again once the discarded imports have freed the space.

**Test.** `TestNodeThatFillsDuringATransferGetsNoReplica`.

## Repairs

**Symptom.** After the loss of one site, repairs filled a second node's disk. When a low disk ended repairs too, a second model tester saw 60 of them discarded
and restarted every 50 s, with none finishing.

**Fix.** The first chunk names the size of the state, and the import reserves twice that of the space above the low-disk threshold (`migration/disk_budget.go`).
A node refuses a state that does not fit, and is then `full` for 15 s, so that owners choose another. A low disk now ends repairs too.
On real processes, the first case left the node running with 46 MiB free. In the second, repairs finished until 205 MiB were free, with a threshold of 200.

**Cost.** One field in wire format 3. A node refuses a document that would fit once but not twice. While it is `full` it takes no small replica or new document either,
and a repair that fits nowhere renews that state: in the second case, home shards took over a minute to reach the node.
The state for a replica that the node already has is never refused, just as its edits are not.

**Tests.** `TestRepairAddsNoReplicaToADiskThatHasBecomeLow` and `TestConcurrentRepairsUseOnlyTheSpareDiskSpace`.
