# A catalog of replicas outside the engine

## Problem

`replication.Engine` had 92 methods. About a third of them listed the stored replicas, in five tables that each had their own keys, counts
and maps. Every background duty scanned all replicas to find the few that it was about.

## Decision

`consensus/catalog` owns the five tables, names them by one `Lifecycle`, and keeps the counts. The engine decides when a replica changes
its stage, and asks the directory through `Registry`, which is no longer part of its `Handler`. The stored format is unchanged.

The catalog indexes the active replicas by their set of nodes, and by pending work. A node shares thousands of groups with the same few
sets, so a key is held once, and a question such as "is a member down?" is asked once for each set. An index with a set of keys for each peer
would hold every key three to five times. The sweeps for repair and for obsolete replicas now visit a `Selection`. One of more than 4,096 keys
falls back to the scan of the store, which needs no sort and reads in order.

Repairs, relocations and returns start from one `queue`, with a table of limits for each kind.

## Not done

The metadata itself is not resident: a cold open still reads it from the store. The sweeps of recovery, the census, the rebalancer and the
return home still scan everything.

## Test

`catalog.TestIndexesAndCountsEqualAScanAfterRandomChanges`, and the simulator, whose convergence check fails if a sweep misses a replica.
