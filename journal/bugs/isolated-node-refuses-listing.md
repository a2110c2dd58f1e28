# An isolated node refuses listings and the change feed

**Found by** an independent test.

**Symptom.** A node that had lost its links to other sites served documents through its site, and answered each listing and poll with `site_isolated`.

**Cause.** A query gave its requests to the node's own router.

**Fix.** A node that is isolated or bypassed sends them through its site, as it does other requests. A healthy one keeps the direct path, so it has no cost.

**Test.** `TestIsolatedNodeListsThroughItsSite`.
