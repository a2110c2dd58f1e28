# An unregistered replica blocks its node's drain

**Found by** a model. It is open.

**Symptom.** A node keeps a replica of [an ID's second document](older-document-blocks-registration.md). Its drain never finishes, and the command exits with status 1.
`remove --lost --force` and a deletion of the ID both discard the replica.

**Cause.** Only an owner moves replicas, after the home shard has registered the move. An unregistered group has neither.

**Options.** These were checked against the code, and none was built.

| option | obstacle |
|---|---|
| End the drain without the replica | Three drains discard acknowledged edits that an operator may still choose |
| Let the group elect an owner that only moves it | A change of voters must be registered first (I9), and the shard has one record for each ID. The catalog also has one replica for each ID, and the node may hold the registered one |
| Copy the replica to another node | Its record names the drained node, so no inspection asks the new holder, and the copy cannot recover there (I7). This needs a new kind of transfer, and a revival from a node that is no member |

**Test.** `TestDrainMovesAnUnregisteredReplica` is expected to fail.

**Outcome.** Closed by [void disks and lineages](../decisions/void-disks.md). The replica still cannot move. The drain and the removal name `bivane salvage FILE --discard`, which saves and erases it, and the drain then ends: `TestDrainEndsOnceAnUnregisteredReplicaIsSalvaged`.
