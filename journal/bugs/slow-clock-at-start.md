# A starting node with a slow clock accepted expired tokens

## Who found it

The model that wrote the clock comparison recorded it as a limit.

## How it showed

For 5 s after its start, a node whose clock was an hour behind stored the edits of a token that had expired ten minutes before.

## Cause

The first comparison ran before the node had any link, and the second one 5 s later. Until then the node trusted its own clock.

## Fix

A node with token keys compares every 50 ms until it has a result, and refuses clients with a retryable error until then. One peer
that agrees is a result, so that two surviving sites still serve. One peer that disagrees is none. The admin port delays requests
for at most 3 s after the start, and then uses the node's own clock, because an operator needs that port on a node that reaches
nobody.

The cost: a restarted node of a 15-node cluster was ready after 0.10 to 0.12 s. With only one other site in reach and clocks that
disagree, a restarted node serves no client.

A second model tester showed that the first link is to the nearest site, which may have the same wrong time. The first comparison now waits until the node
has links to four other sites, or to all that it knows, for at most 1.5 s. In a small cluster with a site down, a start takes that much longer.

## Test

`TestStartingNodeWithSlowClockAcceptsNoExpiredToken` in `internal/gateway/endtoend`.
