# A revived home shard never learned of the creations and moves that it had missed

**Found by** a model acting as an independent tester, first by reading the code and then on real processes.

**Symptom.** After a revival of home shards, documents whose creation the survivor had missed kept serving, but every backup omitted them and exited with 0.
Documents whose move it had missed were counted as lost once their former nodes were removed. The advised restore then replaced them, which dropped
acknowledged edits and left two owners.

**Cause.** Owners had marked their records as published, so nobody sent them again, and the shard ignored updates of unregistered keys. The decision
that a document is lost relies on the shard having every move (I9), which a revival breaks.

**Fix.**

- A revival is a cluster entry, so it also reaches nodes that are down. Each node then sends the shard the records of its stored replicas, and
  says so in an entry of its own. A shard that an earlier release revived is announced by its next owner.
- The shard registers a group that it hears of in an update, because only a registered group starts.
- Until every node has finished or is removed, no document of that shard is revived, replaced or deleted as lost, and a backup says that it may be incomplete.
  Nor does the shard call a name free, because the document could otherwise be created a second time.

Having the `revive` command ask the nodes was rejected, because it can be interrupted and cannot reach a node that is down.

The test also showed that a home shard could not be revived if its survivor was far from its ring position and every hint was gone. The inspection now asks every node before it gives up.

**Cost.** Each node scans its catalog once for each half second in which shards are revived. A node that is down after such a revival
blocks creations in those shards and the restore of their lost documents, and makes backups exit with 1, until it is started or removed.

**Tests.** `TestRevivedHomeShardRegainsADocumentWhoseCreationItMissed`, `TestRevivedHomeShardCreatesNoSecondDocumentWhileTheFirstOnesNodesAreDown`,
`TestDocumentWhoseMoveARevivedHomeShardMissedIsNotLost`,
`TestBackupIsIncompleteWhileTheHomeShardsMayLackDocuments`.
