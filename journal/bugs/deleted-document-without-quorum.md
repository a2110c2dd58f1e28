# A deleted document without a quorum was never erased

**Found by** a model acting as an independent tester.

**Symptom.** Two of six sites were lost while 500 documents were being deleted. After `revive --accept-data-loss` had exited with status 0,
the bytes of 85 to 180 deleted documents remained on the survivors, and `status` listed them as unavailable. Release 6312968 has the bug too.

**Cause.** Only an owner publishes a deletion and erases the replicas, and these groups could not elect one. `revive` took the answer `deleted` as proof that an owner exists.

**Fix.** With `--accept-data-loss`, the inspection takes the owner's steps. It publishes the committed tombstone, reads the home shard, and sends the registered record
to the survivors only if that is a deletion of their group. It starts no generation, so a [revival that has superseded the deletion](superseded-deletion-erases-revived-document.md) still prevails
in the home shard and at each replica. Reviving the survivor instead would bring back a document whose deletion it had missed.

**Cost.** One write and one read of the home shard for each such document. The command does not wait for the erasure: a survivor that misses all five
messages is examined again by the next run. Nodes that the document had moved away from are not told, and drop its bytes like any that miss the message.

**Test.** `TestReviveErasesADeletedDocumentWithoutAQuorum`.
