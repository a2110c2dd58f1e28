# A catalog of replicas outside the engine

## Problem

`replication.Engine` had 92 methods. About a third of them listed the stored replicas, in five tables that each had their own keys, counts
and maps. Every background duty scanned all replicas to find the few that it was about.

## Decision

`consensus/catalog` owns the five tables, names them by one `Lifecycle`, and keeps the counts. The engine decides when a replica changes
its stage, and asks the directory through `Registry`, which is no longer part of its `Handler`. The stored format is unchanged.

The state of each active replica is resident, so neither a lookup nor a sweep reads the store. It is the stored encoding with each node replaced by a reference to a table, which
takes 180 bytes with its key and its entry. A node is full when those take half of its memory for live data.

| Form of the resident state | Why not |
|---|---|
| The decoded message | About 860 bytes in nine objects, which the collector has to scan |
| A struct with one field for each of the message's | Each new field of the state or the configuration would need code here |
| Lists of members that groups share | A member has the time of its allocation, so few are equal |

The entries are sorted by ring position, in one slice for each home shard. Each has flags for pending work, and points to its set of nodes. A node shares thousands of groups with the same few
sets, so a question such as "is a member down?" is asked once for each set. A sweep visits a `Selection` by scanning those, without decoding a state. That replaced sets of keys, which
needed a sort and so fell back to the store above 4,096 keys.

Repairs, relocations and returns start from one `queue`, with a table of limits for each kind.

## Test

`catalog.TestIndexesAndCountsEqualAScanAfterRandomChanges`, and the simulator, whose convergence check fails if a sweep misses a replica.
