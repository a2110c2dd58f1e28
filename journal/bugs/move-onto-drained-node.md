# Documents moved onto nodes that a drain had reported as drained

**Found by** a model acting as an independent tester. Release 6312968 has it too.

**Symptom.** While 16 documents of 30 MiB were moving to three nodes, `bivane node drain` printed "Drained" for each of those nodes.
47 s later they held every voter of all 16 documents, and wiping them destroyed the documents.

**Cause.** An unfinished import is no replica, so the node reported none. Only the reservation checked the draining flag.
The count also omitted [unregistered replicas](older-document-blocks-registration.md), which hold acknowledged edits and become voters if their group is registered.

**Fix.** A draining node's count of replicas no longer rises from 0. A replica enters the catalog in three ways:

- A transfer, for a move or repair of a document or home shard, also through a relay or from a retained copy. A draining node refuses every chunk for a key of which it has no replica, and discards the import.
  The refusal has a flag, on which the owner abandons the move. A learner is promoted only after it has installed its state, so the node counts any that can become a voter.
- A dormant replica, for a creation or restore. A draining node already refused new ones and counted the others.
- An unregistered replica. These now count, and the drain's wait names them as the cause when only they are left.

**Cost.** A drain discards the transfers to its node, even if it is then cancelled. One draining learner abandons the whole move, and the other learners keep their imports for a minute.
A node with an unregistered replica cannot be drained or removed gracefully until that ID is deleted. `ChunkAck` has one more field.

**Tests.** `TestNodeThatStartsDrainingDuringATransferGetsNoReplica`, `TestNodeWithAnUnregisteredReplicaIsNotDrained` and the case "unregistered replicas" of
`TestWaitEndsOnlyWithProofOrANamedCause` fail without the fix. `TestVoterOnADrainingNodeCatchesUpByTransfer` limits it.
