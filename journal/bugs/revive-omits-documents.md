# `bivane revive` omitted documents and reported success

**Found by** a model acting as an independent tester.

**Symptom.** A document without a quorum, whose creation a revived home shard had missed, was neither listed nor revived, and the command exited with 0.

**Cause.** The command listed the shards right after their revival, before the nodes had registered their documents again.

**Fix.** It waits for those registrations, as a backup does. If a node is missing, it examines what is registered, names the node and exits with 1.

**Cost.** Up to 10 s while a node is missing.

**Test.** `TestSearchForLostQuorumsFailsWhileANodeHasNotRegisteredItsDocuments`.
