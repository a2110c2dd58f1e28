# Admitted transfers overfilled a node (partly open)

**Found by** a model acting as an independent tester.

**Symptom.** 60 concurrent moves filled a disk that had become low meanwhile, and its node stayed down. 700 took a node with `max_replicas = 1100` to 1,563 replicas.

**Cause.** Only a reservation checked the capacity, and it holds none.

**Fix.** A full node refuses each chunk of a new replica and discards its import, [as a draining one does](bug-move-onto-drained-node.md).

**Cost.** The bytes of such a move are wasted. Placement may try it again once the discarded imports have freed the space.

**Still open.** A low disk ends no repair. That was tried, and a second model tester saw 60 repairs discarded and restarted every 50 s, with none finishing.
A fix needs reservations that hold disk space.

**Test.** `TestNodeThatFillsDuringATransferGetsNoReplica`. `TestRepairAddsNoReplicaToADiskThatHasBecomeLow` is expected to fail.
