# Old disks from before the upgrade

## Problem

The [recovery rules](old-disks.md) trust a home record because every change of voters is registered first, and trust a home shard's
configuration because every move raises its index. The first release (4039bb0) did neither. The independent check had it repair documents in a cut-off
region, upgraded the cluster and gave one node an old disk. 111 of 200 documents then acknowledged one seq twice.

## Options

`model/recovery` gained a phase with the first release's moves, which ends when all nodes restart. Each count is its shortest counterexample.

| option | result |
|---|---|
| An upgrade step that forbids older disks | Nothing enforces it. An obsolete owner in 10 steps, for a document and for a home shard |
| Wait for all nodes only if no other voter is intact and one is lost | An obsolete owner in 8 steps. Two old disks and a lagging voter include no lost answer, and look exactly like an ordinary upgrade |
| Wait for all nodes but one | An obsolete owner, because that node may be the only one that remembers the move |
| Let owners publish, as they normally do | Not built. An owner needs a recovery, which waits for the publication |
| Publish only the configurations of finished moves | An obsolete owner in 12 steps |
| Wait for all nodes, but give home shards no lower bound | An obsolete owner in 13 steps |
| Use a shard's stored configuration as its index of rule 5 | Blocked for good in 5 steps, when the only replica that has applied it is wiped |
| Every node publishes what it stores before any survey, and a shard accepts that configuration in a log (chosen) | Holds in every search |

## Cost

A cluster that this version creates has no entry, and a survey pays one comparison.

Twelve sites with 3,000 documents were created by the first release, which then drained one node. After the upgrade, 100 documents were written
3.6 s after the processes started, and all nodes were ready after 4.1 s. A plain power cycle of the same cluster took 1.8 s. With 20,000 documents, the three times were
5.0, 6.1 and 2.9 s. These are single runs on a busy machine.
Followers cannot tell whether their record is published, so the work grows with the number of documents that have ever moved. It was not measured at a larger size.

The real price is that one node that stays down across the upgrade blocks every document. The error names it. In a run with 1,000 documents,
they were writable 2.7 s after `bivane node remove --lost`.

## What no rule can find

Format 2 has no list of nodes, so the barrier waits for the closure of the stored routing tables and group members. It misses a node that
has been unreachable ever since the upgrade, if every node that knew of it has also been removed or has lost that knowledge with its disk. No reachable disk then
differs from that of a cluster which never had the node.

The operator knows, so from 0.4.0 the barrier also waits for the list in `upgrade_nodes`. Refusing to start without it was rejected: an old disk that returns to an upgraded cluster needs no list.
