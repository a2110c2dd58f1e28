# One broken link let `remove --lost` remove a running node

**Found by** a model acting as an independent tester.

**Symptom.** With only the link between two nodes of a site broken, status called one of them unreachable, and `remove --lost` removed it without `--force`.

**Cause.** One node of a site queries the others, and its view was taken for the cluster's. The same held for a broken link between the
operator's site and the target's, and a queried node with an empty disk omitted the nodes that it did not know yet.

**Fix.** Status queries again, from outside the site, each node that the answer lacks or calls unreachable. Before a removal, a node of
every reachable site queries the target's unreachable nodes, and one answer refuses it. A node that reaches no site at all still removes,
because that is also what the last survivor of a disaster sees.

A second model tester removed a node that had missed an upgrade, and refused every dial because of its wire version. A refusal is an answer too, so
status now gives its reason, and the removal needs `--force` until a dial fails or 10 s pass without one (`TestNodeThatRefusesEveryConnectionIsNotRemovedAsLost`).
A [TLS rejection](tls-rejected-node-removed-as-lost.md) counts too.

**Cost.** Status waits for one more failed call if a node is down. `remove --lost` sends one call for each site.

**Tests.** `TestBrokenLinkInsideASiteMakesNoNodeUnreachableOrRemovable`, `TestSiteThatOnlyOtherSitesReachIsNotRemovedAsLost`.

**Open.** A partition that separates the target from every site that the operator's node reaches still lets the removal pass. No message can tell it from
a loss, and the command must work without a quorum. `TestCutOffSiteDoesNotRemoveARunningSiteAsLost` is expected to fail.

**Outcome.** Without `--force`, the operator's node must now reach a majority of the sites, and that test passes. A majority still cannot tell a running minority from a lost one.
