# Healthy nodes were bypassed after a continent had returned

**Found by** the bad day at full size. Four to nine seconds after Europe's partition had healed, 24 nodes on all continents declared themselves `unstable`. They handed over their documents, and stayed bypassed for 40 s.
They account for up to half of that run's 23,312 false failovers.

**Cause.** A node is unstable if for 2.5 s it has not reached a quorum that another node of its site reaches. That period allows for one dial. After a large partition a node has a hundred or more links to replace, at about 20 a second,
and the peers are busy with everybody's handshakes. One node's links returned over 8 s, in another order than its sibling's.

**Fix.** The period restarts whenever a suspected peer returns. A node that has really lost links has no such returns, so its 2.5 s are unchanged.

**The first fix hid real faults.** It counted every return, so one unrelated peer that flapped every 0.8 or 2 s restarted the period without end. In the simulator, with 10 sites, a node that had lost the links to its followers
was not bypassed within 60 s, and its documents took no edit for the whole run. Each peer now counts once for each loss, and those runs bypass the node after 3.2 to 3.7 s.

**Rejected.** A longer period would miss the 5 s for a real fault. A sibling's own record of the outage does not suffice, because it may have had no link to that peer.

**Test.** `TestNodeWhoseLinksReturnLastAfterAPartitionIsNotBypassed` and `TestFlappingPeerDoesNotHideTheLostLinksOfANode`.
