# A finalization shut out an old node that served

**Found by** an independent test.

**Symptom.** The node that took the command had lost its link to a site of the previous release, and shared no split with it. The command succeeded.

**Cause.** One node's view decided which nodes were down.

**Fix.** Every reachable site queries the nodes that have not answered, as for `remove --lost`.

**Cost.** While a node is down, a query from each site, and up to 15 s.

**Test.** `TestFinalizationRefusesAnOldNodeThatOnlyOtherSitesReach`.
