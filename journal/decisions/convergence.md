# Voter counts, shares and drains without a coordinator

Only the chosen option of each section was built. The others were rejected by argument.

## A change of `replicas`

Repair kept a group's voter count, so documents stayed at 3 after a change to 5, and none counted as under-replicated. A move used the
setting of whichever node drove it.

| option | why not |
|---|---|
| Each owner applies its own setting | During a rolling restart ownership alternates between old and new nodes, and each turn copies or drops two replicas |
| The latest change wins | One node with a stale file would shrink every document |
| Change when all nodes agree | Among 2,400 nodes some are always down |
| **The highest setting of any node that is not removed** | Chosen. It needs no order, and its mistakes cost copies and not durability |

Each node publishes its setting as a cluster entry, unless it has always had the default. Moves keep the voter count, so only repair changes it. In the
test, 40 closed documents go from 3 to 5 and back over two rolling restarts of 12 nodes, and allocate exactly 5 replicas each.

## A node's share of its site

A node that was down for 60 s had 512 replicas against its sibling's 6,387 nine minutes later, because repair had moved them and nothing moved them back.

Waiting longer before a repair only moves the threshold, and does nothing for a new node. The general rule is that a replica belongs where a new one
would be placed. The holder applies it, not the owner: it always watches its own site, whereas an owner would have to load closed documents and trust an old
view of another site. It sends a `Relocate` request, which the router takes to the owner like any other. `findDestination` is the whole policy, so returning
replicas to a *site* can use the same sweep and request.

The first version passed its simulated test, whose RTTs were all equal, and on real processes returned only 1,520 of a node's 3,010 documents. Repair had
sent the others to the site nearest to their new owner. It now prefers the site that had the replica. With 6,000 documents on a busy machine, in one run, all were back between 41
and 51 s after the node's return, of which 30 s is the delay.

The price is that one sibling receives a failed node's whole repair, and that an outage over 25 s copies a node's closed documents twice. [Retained copies](closed-documents.md) have since removed the second copy.

## Replicas that were replaced unnoticed

A replica learned of its removal only from its former peers. If those were removed meanwhile, it looked like the survivor of a split without a quorum:
it counted as unavailable, and its node never drained. Such a replica now reads its home shard once after each failure or removal. Doing
that in the repair sweep would have repeated the reads every 3 s for as long as two sites are down.

## Drains that race

Two drains each saw three other failure domains, and left two. A lock in a home shard would make a drain depend on a quorum, and would not cover
`remove --lost`, which must work without one. There are two rules instead:

- The command sets the flags, checks again, and withdraws if too few domains remain. Both commands may withdraw, so each retries after a random delay.
- A node suspends its drain while the earlier drains and its own leave too few domains. That covers a command whose node crashes between the two steps, and a later removal.
  Cancelling instead would be irreversible, and a node that has just started with an empty disk knows too few sites to judge.

A drain is now a cluster entry. That replaced the rule by which a restarted node adopted the flag from a newer descriptor, which an empty disk defeated.
