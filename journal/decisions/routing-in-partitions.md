# Routing while a site is cut off

Two delays that the fault scenarios showed on real processes. Neither broke a promise, so the simulator
had not flagged them.

## A route token that names the isolated site

In the baseline run, most edits at an isolated site finished 0.9 s after the fault, but about 20
documents took until 2.3 to 2.7 s. The logs of their new entry site showed two suspicions: of the range
node at 0.73 s, and of the site's other node at 2.0 s.

The clients' route tokens named the isolated site. Once its range node was suspected, the router fell
back to the next node there, which it had never dialled. Without a measured RTT that dial takes 1.27 s to
fail, and only then did a lookup start.

The router now looks the document up in parallel unless the link is open and no node of that site is
suspected. In a scripted test the open falls from 1,710 to 310 ms. Three alternating runs on an 8-site
cluster could not show a difference (1.2 to 1.8 s before, 1.2 to 1.7 s with a first version): the
machine was saturated, and a cluster that small has few unmeasured links.

## A site that is cut from the quorum only

When a site lost its links to half of the others, its documents with both other replicas behind the cut
waited for the heal: failover p50 7.3 s and maximum 9.6 s for an 8 s fault. The site was not isolated, so
its clients stayed, and the other two replicas had no request to elect an owner for.

| option | verdict |
|---|---|
| Answer `site_isolated` whenever a quorum is suspected | Not built. If the quorum is really down, clients go from site to site, with every other document on their connection |
| Relay requests through a third site | Not built. Subscriptions, pipelining and the hop bound would all need a second path |
| Ask a third site whether it reaches those replicas, and refer clients away only if it does | Chosen |

The third site must say so twice, 600 ms apart, because just after a heal it can reach a replica before
this node's own redial has. In scripted tests the client is referred after 1.4 to 1.6 s, and not at all if the
quorum is down.

On real processes, at 15% of the scenario's size on a busy machine, the longest ack was 4.1 s with the
nearest unsuspected site as the third, and 4.5 s when one with a working link is preferred (one run
each, so that preference has no measured gain). No edit waited for the heal. The slow cases are a site
that is cut from its whole region, where every nearby candidate fails first. [parallel-detection.md](parallel-detection.md)
replaced this check with one for each peer.
