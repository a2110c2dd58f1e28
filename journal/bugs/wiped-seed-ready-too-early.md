# A wiped node that is its own only seed took itself for the cluster

**Found by** a model acting as an independent tester.

**Symptom.** The node was ready while it knew only itself. `site drain --cancel` there succeeded and left the site's other node draining, and `remove --wait` returned at once.

**Cause.** The overlay counts a node without other seeds as joined while it is alone, so that the first node of a new cluster can start. That
also held after a peer had claimed the node for an existing cluster. `Remove` and status had no guard at all, and the commands took a
status that omitted their target for success.

**Fix.** A member of a cluster is not joined while it is alone. Drains and removals require a joined member. The exception is `remove --lost`
at a node that knows other sites and reaches none, which can never join. Status sets `partial` and says so. A wait ignores a partial
status for 30 s and then fails, and a drain fails if its target is absent.

**Cost.** A node that restarts after all other sites were removed is not ready until a site is added. It could serve no document before that.

**Tests.** `TestWipedOnlySeedReportsNoPartialViewAsTheClusters`, `TestLastNodeRemovesLostSitesAfterItsRestart`, `TestWaitEndsOnlyWithProofOrANamedCause`.
