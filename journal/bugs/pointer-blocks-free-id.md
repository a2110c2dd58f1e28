# A forwarding pointer blocked an ID that its revived home shard lacked

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** A document was created, moved and lost, and a revival of its home shard missed all of that. Its append, creation and restore then got 404 at every node.

**Cause.** A router that knew any record only read the shard, and failed every request if that had none. The former holders kept such a record.

**Fix.** After that answer from a revived shard, a router creates the document if a request asks for it. The new group supersedes the pointer's.

**Cost.** Such a creation first waits until the pointer has led nowhere.

**Test.** `TestForwardingPointersDoNotBlockAnIDThatTheRevivedHomeShardLacks`.
