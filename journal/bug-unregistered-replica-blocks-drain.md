# An unregistered replica blocks its node's drain

**Found by** a model. It is open.

**Symptom.** A node keeps a replica of [an ID's second document](bug-older-document-blocks-registration.md). Its drain never finishes, and the command exits with status 1.
`remove --lost --force` and a deletion of the ID both discard the replica.

**Cause.** Only an owner moves replicas, after the home shard has registered the move. An unregistered group has neither.

**Idea for a fix.** None was tried. Ending the drain without the replica would discard acknowledged edits that an operator may still choose.
A copy on another node needs a new kind of transfer, and a way to revive a group from a node that is not its member.

**Test.** `TestDrainMovesAnUnregisteredReplica` is expected to fail.
