# Rolling upgrades

**Problem.** Every release needed a stop of all nodes, and had no way back: a node raised its disk format when it opened the store, and refused any peer with another wire version.
In a trial with 18 nodes the stop took 29 s, and one node that did not return blocked 35% of the documents.

## The gate

The cluster version is one entry of the cluster state. Delivery of that state is causal, so a node has the entry before it handles any message from a node that has it. The node then raises
its disk format synchronously, opens its gate, and refuses older peers before the end of the turn sends a frame.

| option | result |
|---|---|
| Raise `wire_version` | 0.3.0 demands equality, so the number stays 3 and a range of cluster versions travels beside it. |
| One key for the entry | Rejected by reading. A new node with an empty disk can attempt `init`, fail, and then join a cluster of 0.3.0, which its entry would finalize. The key names the cluster ID. |
| Each boot advertises its range in the cluster state | Not built. Finalization has to collect a status anyway, to see that no split is under-replicated, and each answer has the node's maximum. The entries would have added one row for each node to every node's state. |
| A protocol that excludes a rollback during finalization | Not built. A node that goes back between the check and the entry is refused like one that was absent. That costs its replicas' availability, not safety, so the simulator finalizes without any check. |

## Stopping a set of nodes

The exact answer needs each node to count its groups without the selected set, which a node of 0.3.0 cannot do, and those are most nodes during the rollout that needs the answer. Each node already reports whether it can stop alone,
and on which other nodes it counted. A set is safe if each member is, and none counts on another. That is exact for one failure domain, and too strict only for two voters of a group of five.

## `replicas`

The highest setting of any node made one typo resize every document. Unanimity needs a stored previous value, and one dead node would prevent a change. The majority is a pure function of the cluster state, like the old rule, and a rolling
change crosses it once. The two rules disagree while settings differ, and owners of the two releases would undo each other's repairs, so the majority starts at finalization.
