# Early elections

## Problem

A failover ran in sequence: a client left the silent node, its request reached a voter, and that voter campaigned. A voter that suspected the owner
a little later than the candidate refused the pre-vote, which cost a retry.

## Chosen

- The first remaining voter campaigns when it suspects the owner, if the document had an entry in the last 2 s. A busy node does not, because
  elections that nobody waits for would add to its load.
- A voter grants a pre-vote once the owner's node is overdue for no known reason, before it suspects that node. A pre-vote changes no state, so safety does
  not depend on this.

The tests in `failover_test.go` show both in the simulator. Their gain on real processes has not been measured apart from that of standby connections.

## Rejected

**Waiting edits in the term's first commit.** An owner must apply every earlier entry before it can check an edit for duplicates and assign its `seq`. That saves
one round trip at most, and only if the edit arrives before the early election ends.
