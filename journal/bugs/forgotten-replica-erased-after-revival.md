# A node with a damaged catalog erased a replica that a revived home shard did not list yet

**Found by** a model, by reading the code. It was reproduced in the simulator only.

**Symptom.** A revived home shard had missed a document's creation, and two of its nodes were down. The third had [forgotten its replica](../decisions/damage.md#forgotten-replicas),
and erased the log before any repair. That may be the last copy of an edit.

**Cause.** The search for forgotten replicas ignored `is_incomplete` in the shard's listing.

**Fix.** It lists such a shard again until every node has registered its documents.

**Cost.** Until then the node lists the damaged range of that shard every second, and keeps the data of all forgotten replicas.

**Test.** `TestForgottenReplicaKeepsItsDataWhileARevivedHomeShardLacksItsDocument` fails without the fix.
