# Journal

Each file records one design decision: the problem, the options that were tried, their measurements and what failed. A file
describes the code at the time of its decision. [The documentation](../README.md#documentation) describes the present product.

## The whole system

- [prior-work.md](prior-work.md): what the design takes from earlier systems, and what it changes.
- [formats.md](formats.md): the changes of disk format 3 and wire format 2, designed together.
- [library-assumptions.md](library-assumptions.md): what the code assumes about `etcd/raft` and Pebble.
- [design-pass.md](design-pass.md): faults that were found by reading the code and running the documented examples.
- [architecture-review.md](architecture-review.md): whether a newcomer can follow the code from the architecture page alone.

## Storage

- [storage.md](storage.md): why the store puts its own log and memtables in front of Pebble.
- [erasure.md](erasure.md): erasing a small document without a compaction.
- [growth.md](growth.md): keeping logs and disks from growing with age, and the speed of a mass repair.
- [damage.md](damage.md): confining a damaged block to the replicas in it.

## Network

- [link-liveness.md](link-liveness.md): detecting a failed peer without fast heartbeats.
- [link-backlog.md](link-backlog.md): limiting a link's queue by the time that it takes to send.
- [network-congestion.md](network-congestion.md): backing off when the network is saturated.
- [busy-peers.md](busy-peers.md): telling a busy peer from a failed one.
- [uplink.md](uplink.md): ordering and pacing large messages at a measured rate.
- [kernel-tcp.md](kernel-tcp.md): slow start and lost packets on long connections.
- [faster-detection.md](faster-detection.md): how soon a silent site can be suspected.
- [overlay-routing.md](overlay-routing.md): how the overlay chooses the next hop.
- [overlay-upkeep.md](overlay-upkeep.md): lazy or periodic maintenance of the routing table.
- [coordinates.md](coordinates.md): network coordinates that converge in seconds.
- [cluster-state.md](cluster-state.md): spreading boots and removals ahead of the messages that depend on them.
- [node-identity.md](node-identity.md): which process holds a node's name, and which site and cluster it belongs to.

## Consensus

- [replication-engine.md](replication-engine.md): Raft groups that cost nothing while they are idle.
- [raft-package.md](raft-package.md): the rules of Raft without I/O, and callbacks that run after a step.
- [old-disks.md](old-disks.md): the recovery rules that keep one owner when nodes start from old disks.
- [resumed-terms.md](resumed-terms.md): opening a closed document without an election.
- [recovery-time.md](recovery-time.md): the round trips and the CPU time of a recovery under those rules.
- [upgrade-barrier.md](upgrade-barrier.md): how those rules cover the moves that the first release did not register.
- [transfers.md](transfers.md): transfers that resume, and the pace of repairs, moves and backups.
- [one-copy-moves.md](one-copy-moves.md): sending a document once for an open and the move that follows.
- [move-order.md](move-order.md): the order of the steps of a move.

## Serving, documents and the directory

- [hints-and-path-compression.md](hints-and-path-compression.md): what hints and path compression each gain.
- [routing-in-partitions.md](routing-in-partitions.md): avoiding delays in routing while a site is cut off.
- [parallel-detection.md](parallel-detection.md): running the timeouts of the client, the router and the voters at the same time.
- [request-path.md](request-path.md): deadlines, admission and batches between the gateway and the owner, and a storm that tests them.
- [client-expiry.md](client-expiry.md): forgetting past clients without applying a retry twice.
- [final-answers.md](final-answers.md): keeping an abandoned attempt from taking effect after its request was answered.
- [presence.md](presence.md): keeping cursors correct across moves, failovers and disconnections.
- [conditional-append.md](conditional-append.md): keeping nearby editors from starving a distant one.
- [large-snapshots.md](large-snapshots.md): writing a large snapshot in parts.
- [creation.md](creation.md): the round trips of a creation, and generated IDs.
- [large-writes.md](large-writes.md): keeping large edits and snapshots from delaying other documents.
- [distant-opens.md](distant-opens.md): taking the lookup out of the time of an open.
- [site-cache.md](site-cache.md): sending a popular document to each site once.

## Placement

- [placement-score.md](placement-score.md): which site owns a document, and when it moves.
- [people-weights.md](people-weights.md): weighing people instead of connections, and telling a handoff from a turn.
- [impairments.md](impairments.md): sites whose uplink or disk is slow for a while, or flaps.
- [spill.md](spill.md): when a busy site sends clients and documents to its neighbours.
- [convergence.md](convergence.md): changing the number of replicas, rebalancing a site and draining without a coordinator.
- [closed-documents.md](closed-documents.md): keeping closed documents near their editors through months of outages.

## Operations

- [operations-api.md](operations-api.md): status and commands for the whole cluster from any node.
- [health-audit.md](health-audit.md): counting documents that have no reachable replica.
- [graceful-stop.md](graceful-stop.md): what a node hands over before it stops.
- [backup-and-revival.md](backup-and-revival.md): consistent backups of a serving cluster, and reviving a group without a quorum.
- [lost-documents.md](lost-documents.md): restoring a lost document under its own ID.

## Gateway and clients

- [gateway-io.md](gateway-io.md): serving 100,000 connections with bounded memory.
- [client-admission.md](client-admission.md): keeping floods, crowds and slow clients within a node's CPU time and memory.
- [idle-connections.md](idle-connections.md): connections without goroutines, large Yjs rooms, and the distance to Hocuspocus.
- [subjects-and-tokens.md](subjects-and-tokens.md): what a token's subject owns, and which clock checks its expiry.
- [client-failover.md](client-failover.md): when a client library leaves a silent node.
- [nearest-site.md](nearest-site.md): finding the nearest of 303 sites with 11 probes, and staying there through an outage.
- [slow-links.md](slow-links.md): large transfers over a client's slow link.
- [browser-client.md](browser-client.md): stored edits and failure detection in the browser.

## Yjs

- [yjs-compaction.md](yjs-compaction.md): compacting Yjs documents in the gateway.
- [large-yjs-changes.md](large-yjs-changes.md): changes above the edit limit, and documents at the size limit.
- [y-websocket-clients.md](y-websocket-clients.md): serving `y-websocket` clients that cannot be changed.
- [yjs-provider-state.md](yjs-provider-state.md): what "saved" means in `YjsProvider`.

## Performance across the layers

- [cpu-per-edit.md](cpu-per-edit.md): the CPU time of an edit on a typical node.
- [edit-path.md](edit-path.md): the CPU time of an edit on a saturated node.
- [fan-out.md](fan-out.md): delivering edits to thousands of subscribers.
- [admission.md](admission.md): the scheduler, the load signal and the memory budget.
- [overload.md](overload.md): three collapses at full size, in which slowness caused more work.
- [crash-and-return.md](crash-and-return.md): the load that a busy site causes when it crashes and returns.

## Tests and measurements

- [simulator.md](simulator.md): the design of the deterministic simulator.
- [wider-simulator.md](wider-simulator.md): why the checks missed three ways to get two owners, and what they cover since.
- [rare-seeds.md](rare-seeds.md): rare failing seeds, and whether the system or the simulator was wrong in each.
- [simulated-overload.md](simulated-overload.md): how the simulator charges CPU time, the collapses that it reproduces, and what it found.
- [spin-models.md](spin-models.md): exhaustive models of creation, the replica life cycle, recovery and forwarding.
- [independent-check.md](independent-check.md): checking the promises from outside, against what clients sent and received.
- [editor-check.md](editor-check.md): checking the editors' interfaces from outside, and the faults that it found.
- [emulation.md](emulation.md): giving real processes wide-area delays without root.
- [tcp-emulation.md](tcp-emulation.md): packet loss and congestion windows, compared with the kernel.
- [bench-design.md](bench-design.md): how the bench measures and checks 45 million edits.
- [workday.md](workday.md): an eleventh of the workday and the bad day, and what to fix before the full size.
- [baseline.md](baseline.md): the first build that later versions are measured against.
- [past-runs.md](past-runs.md): the benchmark results of earlier builds.
