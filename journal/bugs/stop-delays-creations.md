# A stopping node delayed creations at other sites

**Found by** a model acting as an independent tester.

**Symptom.** After SIGTERM to one of seven nodes, others created no document for up to 5.2 s, and answered `unavailable`. After SIGKILL the gap was 0.2 s.

**Cause.** A stopping node refuses new replicas, but placement chose it for every retry until it had exited.

**Fix.** A site prefers a node that is not stopping, and a creation skips a site that has none. The longest gap in the tester's script is now 0.2 s (one run).

**Cost.** As after a crash, a document that is created meanwhile may start with a more distant replica.

**Test.** `TestDocumentsAreCreatedWhileNodesStop`.
