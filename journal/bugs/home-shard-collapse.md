# Creations collapsed at one slow owner of home shards

**Found by** a run at full size. While 20 million documents were being created, one node fell behind. The creators work in closed loops, so all 20,000 creations in progress in its half of the key space
gathered at its shards. Their goodput was 0 for three minutes, until the node was paused. Its delay was 9.7 s, with 36 MB unread in 360 sockets. A third of its CPU time went into lookups.

**Cause.** A node decodes and refuses a request at the priority of a commit, so refusals do not protect it from enough senders. Three things multiplied the load:

- Each router repeated each refused registration about once a second.
- Each failed creation left three dormant replicas, each of which asked the same shard for its abort 10 to 20 s later.
- Waiting creations asked every voter of the shard for a hint, and those lookups had neither admission nor a deadline.

The simulator reproduces the first two with 24 nodes and one shard, whose owner has a slowdown of 40. It has no lookups, because its routes to the shard do not fail.

**Fix.**

- Requests for home shards use the [windows](../decisions/tenant-shares.md#a-flood-through-other-nodes) of tenants. A refusal, a wait of 250 ms, or a peer that reports a delay of 500 ms halves the window.
  A request that is 2.5 s old no longer leaves it, or the oldest would use every slot and then time out.
- A creator discards its replicas itself if its registration has never left the node.
- A lookup goes to the voter that is nearest with its reported delay, and no optional lookup goes to a node that reports 500 ms. A node answers a lookup that has waited 1 s without reading the store, and drops a routed call that has expired.

Creations a second in each 5 s, with 100 in progress and then 4,100. The changes were measured only together.

| build | 100 | 4,100 | messages that reach the owner in 5 s | its delay at the end |
|---|---|---|---|---|
| Before | 363, 353 | 161, 0, 48, 0, 0, 0, 0, 0 | Up to 19,000 | 10.3 s |
| After | 363, 333 | 244, 373, 342, 302, 297, 333, 288, 334 | About 3,000 | 0.2 s |

**What remains.** The creations still gather at the slowest shard's owner, so its capacity bounds a closed loop over all shards. It now [hands shards to less busy voters](../decisions/home-shard-owners.md). Requests for one node's documents have no window without a tenant.

**Tests.** `TestHomeShardKeepsItsGoodputUnderAFloodOfCreations` and `TestLookupsAvoidASaturatedVoterOfTheHomeShard` in `internal/node/fabric`.
