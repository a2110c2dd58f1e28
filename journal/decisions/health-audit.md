# Counting documents that have no reachable replica

## Problem

Each split was counted by its first healthy voter. When all of a document's replicas were down or destroyed it left the totals, and status, metrics and the
console showed 0 unavailable. Only the home shards know that it exists: 20 million records in 1,024 shards, which name 2,400 nodes.

## Options

Only the last was built; the figures of the others are arithmetic.

1. **Each shard's owner probes the nodes that its records name.** That is a node of nearly every site, so about 300,000 more links.
2. **Neighbours publish outages as cluster entries.** Every node would sync 240 changes an hour, and after a partition each side would have declared the other down.
3. **Subtract the census from the number of records.** It lists nothing, and 2,000 moves a minute hide one missing document.
4. **An audit on demand.** The node that collects a status already knows which nodes did not answer. It sends their names to the most recent reachable replica
   of each shard, which classifies its records in slices of 256 and returns counts and its worst 100. It needs no quorum, so an unavailable shard's documents are counted too.

## Measurements

These are the bytes of status messages at the collecting node of a simulated cluster. Three runs each differed by less than 0.1%.

| cluster | census | audit |
|---|---|---|
| 8 sites, no documents | 87 KB | 25 KB |
| 8 sites, 20,000 documents | 87 KB | 26 KB |
| 150 sites, 300 nodes, no documents | 116 KB | 1,014 KB |

Most of the last figure is the list of boot IDs, which is at its limit there and goes to every site. Nothing was measured at 2,400 nodes.

## Decisions

- **One node reports for Prometheus,** when it is scraped: the first live node of the ring. The owner of a shard would be simpler to define, but needs a quorum.
  It adds only the splits that no census sees, so existing queries that sum over nodes became right without a change.
- **The census stays.** It sees a blocked recovery or a lagging replica, which no record shows.
- **A node that answers may still be empty.** The first design missed three wiped nodes that had restarted. A member names the boot that it was allocated for, so each node
  reports the boots of its stored replicas, and a member with another boot is gone. The audit carries the stores with the fewest boots, up to 256 boot IDs. Using the start
  counter to find wiped nodes was rejected, because it says nothing about which replicas are missing.
- **The query lists the reachable sites,** not the unreachable ones, because every routing table may have forgotten a site that has been down for long.

## Known gaps

A document is not reported as unavailable if all its replicas vanish while their nodes keep others from the same boots, as after three rollbacks or three quarantines. It is
still in the total, and `bivane revive` finds it. A home shard with no reachable replica is listed without its nodes, which only it recorded.
