# The overlay formed two rings that never merged

Found by the simulator once in 42,000 seeds, and listed by a model acting as an independent tester. That seed was not kept, so the
cause below matches its description (seeds that were removed or had moved), but was not confirmed with it.

## Cause

A node dialled a seed address that had answered once only while it knew an unreachable site. Sites that join through a node which is cut off
and then removed are unknown to the rest, which therefore knows no unreachable site. If the rest has new addresses, and the seed address
now leads to the new sites, neither ring ever dials the other.

Two randomized tests of the overlay alone, with 5,000 runs of moves, wipes, removals and partitions, did not reach this. It came from reading the condition.
In 19 runs the rings stayed apart because no seed address led to a member and neither ring had a present address of the other. No rule can merge those.

## Fix

A node dials a seed address in every round once the node that answered there has been removed. It also dials, in one round of 16, an address that
may lead to another node by now. The cost is one handshake for each node every 32 s or more, and only with such an address.

`TestRingsMergeWhenOnlyTheSeedAddressConnectsThem` scripts both cases.
