# Journal

Each file records one [bug](#bugs) or one design decision: the problem, the options that were tried, their measurements and what failed. A file
describes the code at the time of its decision. [The documentation](../README.md#documentation) describes the present product.

## Decisions

### The whole system

- [prior-work.md](decisions/prior-work.md): what the design takes from earlier systems, and what it changes.
- [formats.md](decisions/formats.md): the changes of disk format 3 and wire format 2, designed together.
- [library-assumptions.md](decisions/library-assumptions.md): what the code assumes about `etcd/raft` and Pebble.
- [design-pass.md](decisions/design-pass.md): faults that were found by reading the code and running the documented examples.
- [explicit-states.md](decisions/explicit-states.md): the phases of a connection, one placement constraint, assertions in production, and the package of migrations.
- [architecture-review.md](decisions/architecture-review.md): whether a newcomer can follow the code from the architecture page alone.

### Storage

- [storage.md](decisions/storage.md): why the store puts its own log and memtables in front of Pebble.
- [erasure.md](decisions/erasure.md): erasing a small document without a compaction.
- [growth.md](decisions/growth.md): keeping logs and disks from growing with age, and the speed of a mass repair.
- [damage.md](decisions/damage.md): confining a damaged block to the replicas in it.
- [memory-accountant.md](decisions/memory-accountant.md): reserving memory before it is allocated.
- [memory-of-loaded-replicas.md](decisions/memory-of-loaded-replicas.md): keeping repairs and edited documents within the memory budget.
- [disk-reserve.md](decisions/disk-reserve.md): keeping a node with a full disk running.

### Network

- [link-liveness.md](decisions/link-liveness.md): detecting a failed peer without fast heartbeats.
- [link-backlog.md](decisions/link-backlog.md): limiting a link's queue by the time that it takes to send.
- [network-congestion.md](decisions/network-congestion.md): backing off when the network is saturated.
- [busy-peers.md](decisions/busy-peers.md): telling a busy peer from a failed one.
- [uplink.md](decisions/uplink.md): ordering and pacing large messages at a measured rate.
- [kernel-tcp.md](decisions/kernel-tcp.md): slow start and lost packets on long connections.
- [faster-detection.md](decisions/faster-detection.md): how soon a silent site can be suspected.
- [overlay-routing.md](decisions/overlay-routing.md): how the overlay chooses the next hop.
- [overlay-upkeep.md](decisions/overlay-upkeep.md): lazy or periodic maintenance of the routing table.
- [coordinates.md](decisions/coordinates.md): network coordinates that converge in seconds.
- [cluster-state.md](decisions/cluster-state.md): spreading boots and removals ahead of the messages that depend on them.
- [node-identity.md](decisions/node-identity.md): which process holds a node's name, and which site and cluster it belongs to.
- [stolen-machine.md](decisions/stolen-machine.md): who signs which entry of the cluster state, and what that costs.
- [provisioning.md](decisions/provisioning.md): the format of an inventory, and resuming a backup.
- [token-revocation.md](decisions/token-revocation.md): ending a user's sessions at every site, with bounded state.

### Consensus

- [replication-engine.md](decisions/replication-engine.md): Raft groups that cost nothing while they are idle.
- [raft-package.md](decisions/raft-package.md): the rules of Raft without I/O, and callbacks that run after a step.
- [old-disks.md](decisions/old-disks.md): the recovery rules that keep one owner when nodes start from old disks.
- [resumed-terms.md](decisions/resumed-terms.md): opening a closed document without an election.
- [mass-opens.md](decisions/mass-opens.md): writing to 200,000 closed documents after a restart, and what still keeps that above 10 s.
- [cheap-opens.md](decisions/cheap-opens.md): the CPU time of an open, a first edit and a close.
- [recovery-time.md](decisions/recovery-time.md): the round trips and the CPU time of a recovery under those rules.
- [stop-token-confirmation.md](decisions/stop-token-confirmation.md): what a planned restart needs beside the holders of its token.
- [fingerprints.md](decisions/fingerprints.md): recovering and comparing closed replicas with one exchange for each peer.
- [absent-node.md](decisions/absent-node.md): what serves when all nodes have stopped and one stays down.
- [late-attempts.md](decisions/late-attempts.md): fencing refused HTTP appends and abandoned moves.
- [upgrade-barrier.md](decisions/upgrade-barrier.md): how those rules cover the moves that the first release did not register.
- [transfers.md](decisions/transfers.md): transfers that resume, and the pace of repairs, moves and backups.
- [one-copy-moves.md](decisions/one-copy-moves.md): sending a document once for an open and the move that follows.
- [move-order.md](decisions/move-order.md): the order of the steps of a move.

### Serving, documents and the directory

- [hints-and-path-compression.md](decisions/hints-and-path-compression.md): what hints and path compression each gain.
- [routing-in-partitions.md](decisions/routing-in-partitions.md): avoiding delays in routing while a site is cut off.
- [parallel-detection.md](decisions/parallel-detection.md): running the timeouts of the client, the router and the voters at the same time.
- [early-elections.md](decisions/early-elections.md): electing an owner before the clients of a failed node return.
- [request-path.md](decisions/request-path.md): deadlines, admission and batches between the gateway and the owner, and a storm that tests them.
- [client-expiry.md](decisions/client-expiry.md): forgetting past clients without applying a retry twice.
- [final-answers.md](decisions/final-answers.md): keeping an abandoned attempt from taking effect after its request was answered.
- [page-fragments.md](decisions/page-fragments.md): letting acks overtake the download of a large page.
- [writes-before-repairs.md](decisions/writes-before-repairs.md): ranking a tenant's writes above repairs and moves after a heal.
- [tenant-shares.md](decisions/tenant-shares.md): keeping one tenant's flood from delaying the others.
- [one-deadline.md](decisions/one-deadline.md): a first byte within 5 s for work of any size.
- [slow-request-log.md](decisions/slow-request-log.md): explaining a slow request in one log line.
- [presence.md](decisions/presence.md): keeping cursors correct across moves, failovers and disconnections.
- [conditional-append.md](decisions/conditional-append.md): keeping nearby editors from starving a distant one.
- [large-snapshots.md](decisions/large-snapshots.md): writing a large snapshot in parts.
- [creation.md](decisions/creation.md): the round trips of a creation, and generated IDs.
- [large-writes.md](decisions/large-writes.md): keeping large edits and snapshots from delaying other documents.
- [distant-opens.md](decisions/distant-opens.md): taking the lookup out of the time of an open.
- [site-cache.md](decisions/site-cache.md): sending a popular document to each site once.

### Placement

- [placement-score.md](decisions/placement-score.md): which site owns a document, and when it moves.
- [two-region-tail.md](decisions/two-region-tail.md): why documents with distant editors moved too late, and a steeper penalty.
- [vanished-sessions.md](decisions/vanished-sessions.md): following a traveller whose old session is still open.
- [people-weights.md](decisions/people-weights.md): weighing people instead of connections, and telling a handoff from a turn.
- [node-health.md](decisions/node-health.md): one state for a node that runs but cannot reach other sites, write or keep up.
- [impairments.md](decisions/impairments.md): sites whose uplink or disk is slow for a while, or flaps.
- [change-feed.md](decisions/change-feed.md): listing documents and following their changes through the home shards.
- [joining-cost.md](decisions/joining-cost.md): forming a large cluster on few cores.
- [spill.md](decisions/spill.md): when a busy site sends clients and documents to its neighbours.
- [convergence.md](decisions/convergence.md): changing the number of replicas, rebalancing a site and draining without a coordinator.
- [early-repairs.md](decisions/early-repairs.md): whether the repairs after a short outage should start later.
- [emptied-disks.md](decisions/emptied-disks.md): refilling an emptied disk in batches.
- [repair-batches.md](decisions/repair-batches.md): repairing and returning closed documents in batches, and the small ones without loading them.
- [home-shard-owners.md](decisions/home-shard-owners.md): a busy owner hands home shards to their other voters.
- [closed-documents.md](decisions/closed-documents.md): keeping closed documents near their editors through months of outages.

### Operations

- [rolling-upgrades.md](decisions/rolling-upgrades.md): the cluster version, its gate, and stopping a set of nodes.
- [cluster-version-6.md](decisions/cluster-version-6.md): a gate for three cluster versions.
- [operations-api.md](decisions/operations-api.md): status and commands for the whole cluster from any node.
- [health-audit.md](decisions/health-audit.md): counting documents that have no reachable replica.
- [graceful-stop.md](decisions/graceful-stop.md): what a node hands over before it stops.
- [void-disks.md](decisions/void-disks.md): what disks that return after a revival may do, and the lineages that replace generation arithmetic.
- [backup-and-revival.md](decisions/backup-and-revival.md): consistent backups of a serving cluster, and reviving a group without a quorum.
- [archive.md](decisions/archive.md): version history and continuous backup from the committed log.
- [archive-coverage.md](decisions/archive-coverage.md): proving that a set of objects covers a requested state.
- [deletion-duty.md](decisions/deletion-duty.md): repeating a deletion until the archive has it.
- [copy-reservations.md](decisions/copy-reservations.md): keeping a refused or interrupted copy from writing or blocking its target.
- [residency.md](decisions/residency.md): keeping a document on the nodes with a label.
- [duties.md](decisions/duties.md): work that follows each change of a document, and survives its moves and failovers.
- [lost-documents.md](decisions/lost-documents.md): restoring a lost document under its own ID.

### Gateway and clients

- [store-hand-over.md](decisions/store-hand-over.md): a fixed subject, and how an unloaded subdocument passes on its changes.
- [restore-version.md](decisions/restore-version.md): tying the restore of a version to the moment of its call.
- [gateway-io.md](decisions/gateway-io.md): serving 100,000 connections with bounded memory.
- [client-admission.md](decisions/client-admission.md): keeping floods, crowds and slow clients within a node's CPU time and memory.
- [idle-connections.md](decisions/idle-connections.md): connections without goroutines, large Yjs rooms, and the distance to Hocuspocus.
- [subjects-and-tokens.md](decisions/subjects-and-tokens.md): what a token's subject owns, and which clock checks its expiry.
- [typists-first.md](decisions/typists-first.md): letting typists fail over ahead of a crowded node's other clients.
- [crowds.md](decisions/crowds.md): the start, the readiness and the failover of a site with tens of thousands of clients.
- [standby-connections.md](decisions/standby-connections.md): a second connection for a fast failover of listeners and y-websocket, and what it costs.
- [client-failover.md](decisions/client-failover.md): when a client library leaves a silent node.
- [nearest-site.md](decisions/nearest-site.md): finding the nearest of 303 sites with 11 probes, and staying there through an outage.
- [slow-links.md](decisions/slow-links.md): large transfers over a client's slow link.
- [browser-client.md](decisions/browser-client.md): stored edits and failure detection in the browser.

### Yjs

- [surrogate-guard.md](decisions/surrogate-guard.md): preventing the split of an emoji instead of repairing it.
- [yjs-compaction.md](decisions/yjs-compaction.md): compacting Yjs documents in the gateway.
- [parking.md](decisions/parking.md): checking the base of a Yjs change at the owner, and parking updates that lack a dependency.
- [hocuspocus.md](decisions/hocuspocus.md): making a Hocuspocus provider's counter mean stored, and broadcasts.
- [large-yjs-changes.md](decisions/large-yjs-changes.md): changes above the edit limit, and documents at the size limit.
- [y-websocket-clients.md](decisions/y-websocket-clients.md): serving `y-websocket` clients that cannot be changed.
- [pending-y-websocket-updates.md](decisions/pending-y-websocket-updates.md): one durable queue for the updates of clients that have left.
- [provider-sync.md](decisions/provider-sync.md): the sync of a provider by state vector, and reads from the merged document.
- [yjs-provider-state.md](decisions/yjs-provider-state.md): what "saved" means in `YjsProvider`.

### Performance across the layers

- [cpu-per-edit.md](decisions/cpu-per-edit.md): the CPU time of an edit on a typical node.
- [one-processor.md](decisions/one-processor.md): one processor under light load, heartbeats, and what bounds the CPU time of an edit.
- [request-times.md](decisions/request-times.md): the time of every request against its floor.
- [heap-size.md](decisions/heap-size.md): the collector's headroom, and the live heap of documents and connections.
- [edit-path.md](decisions/edit-path.md): the CPU time of an edit on a saturated node.
- [cost-of-fixes.md](decisions/cost-of-fixes.md): the saturated edit path before and after the fixes since the second release.
- [fan-out.md](decisions/fan-out.md): delivering edits to thousands of subscribers.
- [admission.md](decisions/admission.md): the scheduler, the load signal and the memory budget.
- [overload.md](decisions/overload.md): three collapses at full size, in which slowness caused more work.
- [crash-and-return.md](decisions/crash-and-return.md): the load that a busy site causes when it crashes and returns.

### Tests and measurements

- [simulator.md](decisions/simulator.md): the design of the deterministic simulator.
- [wider-simulator.md](decisions/wider-simulator.md): why the checks missed three ways to get two owners, and what they cover since.
- [rare-seeds.md](decisions/rare-seeds.md): rare failing seeds, and whether the system or the simulator was wrong in each.
- [simulated-overload.md](decisions/simulated-overload.md): how the simulator charges CPU time, the collapses that it reproduces, and what it found.
- [spin-models.md](decisions/spin-models.md): exhaustive models of creation, the replica life cycle, recovery and forwarding.
- [independent-check.md](decisions/independent-check.md): checking the promises from outside, against what clients sent and received.
- [promises.md](decisions/promises.md): what the requirements and the documentation promise, and the check of each.
- [editor-check.md](decisions/editor-check.md): checking the editors' interfaces from outside, and the faults that it found.
- [emulation.md](decisions/emulation.md): giving real processes wide-area delays without root.
- [tcp-emulation.md](decisions/tcp-emulation.md): packet loss and congestion windows, compared with the kernel.
- [bench-design.md](decisions/bench-design.md): how the bench measures and checks 45 million edits.
- [workday.md](decisions/workday.md): an eleventh of the workday and the bad day, and what to fix before the full size.
- [steady-tail.md](decisions/steady-tail.md): what a node adds to an ack without a fault.
- [recovery-scenarios.md](decisions/recovery-scenarios.md): the hardest faults of the full size on one machine, against 0.4.0.
- [full-size.md](decisions/full-size.md): the workday and the bad day with 20 million documents, and where their time goes.
- [cost-of-0.4.1.md](decisions/cost-of-0.4.1.md): the main job before and after the fixes of 0.4.1.
- [catalog.md](decisions/catalog.md): the catalog of replicas, its indexes, and the queue of repair.
- [baseline.md](decisions/baseline.md): the first build that later versions are measured against.
- [past-runs.md](decisions/past-runs.md): the benchmark results of earlier builds.

## Bugs

Each file says who found a bug, how it showed, its cause, its fix and its test. The [known issues](../docs/reference/known-issues.md) list those that are open.

- [A resumed node applied a large edit that its client had abandoned](bugs/abandoned-large-body.md)
- [A move that had timed out undid the next, confirmed move](bugs/abandoned-move-undoes-next-move.md)
- [Reads whose clients had left blocked later reads](bugs/abandoned-reads.md)
- [An ack crosses the reset of a Hocuspocus provider's count (partly open)](bugs/ack-crosses-count-reset.md)
- [A Yjs upload was stored long after its token had expired](bugs/announced-upload-outlives-token.md)
- [A large append without `client_id` was stored by each node that its repetitions reached](bugs/anonymous-append-stored-at-each-node.md)
- [An applied snapshot got the terminal `deleted`](bugs/applied-snapshot-gets-deleted.md)
- [A restore from the archive gave another state, and said that it was right](bugs/archive-gives-another-state.md)
- [The audit accepted `already_applied` too early, and ran only with tokens](bugs/audit-accepts-early-trim.md)
- [The audit sometimes trimmed no window](bugs/audit-misses-trimmed-windows.md)
- [Uploads that ranked as reads starved clients' reads](bugs/awaited-uploads-starve-reads.md)
- [Peers ignored the cursor of a new provider for the same Y.Doc (partly open)](bugs/awareness-clock-restarts.md)
- [A restarted node could give an edit the time of the previous one](bugs/backdated-edit-after-a-restart.md)
- [A stored Yjs update with reused IDs was deleted or garbled in the background](bugs/background-yjs-id-conflict.md)
- [A backup that overlapped a home shard's revival omitted documents](bugs/backup-during-revival.md)
- [A backup could join pages of two histories](bugs/backup-joins-two-histories.md)
- [A backup skipped a document with many clients](bugs/backup-of-many-clients.md)
- [A backup of another release's cluster omitted the client windows](bugs/backup-omits-client-windows.md)
- [A backup or restore retried an overloaded document for ever](bugs/backup-retries-overload-for-ever.md)
- [Backups and restores timed out on a slow link](bugs/backup-timeout-on-slow-link.md)
- [Two differences in one transaction turned emoji into U+FFFD](bugs/batched-differences-corrupt-emoji.md)
- [The bench's users were a handful of tenants](bugs/bench-users-share-subjects.md)
- [A node with a blocked event loop and contended CPUs answers after 10 s](bugs/blocked-loop-answers-late.md)
- [A broken archive looked healthy, or gave no cause](bugs/broken-archive-looks-healthy.md)
- [A browser repeated a snapshot, and its first copy overwrote a later one](bugs/browser-repeats-snapshot.md)
- [Status counted a busy node as unreachable, and its documents as unavailable](bugs/busy-node-counted-as-unreachable.md)
- [A busy page skipped its stored edits](bugs/busy-page-skips-stored-edits.md)
- [Healthy nodes were bypassed after a continent had returned](bugs/bypassed-after-a-heal.md)
- [A bypassed voter with the only complete log never campaigned](bugs/bypassed-voter-never-campaigns.md)
- [`BIVANE_CA_FILE` replaced the peer authority](bugs/ca-file-variable.md)
- [A sync step 2 with a gap stored half of a change (partly open)](bugs/cache-gap-stores-half-of-a-change.md)
- [A cache with a gap deleted saved content](bugs/cache-with-a-gap.md)
- [After a revival, a repeated deletion registered nothing](bugs/cached-deletion-not-registered.md)
- [A certificate with a byte order mark was refused](bugs/certificate-with-byte-order-mark.md)
- [A change was lost if its own listener unloaded the subdocument](bugs/change-lost-at-destroy-in-listener.md)
- [A replaced key file was not loaded](bugs/changed-key-file-is-not-reloaded.md)
- [Changes between disconnect and connect were lost or reordered, and counted as saved](bugs/changes-while-disconnected.md)
- [Reads of a large Yjs document failed for as long as a job wrote to it](bugs/changing-yjs-document-is-never-read.md)
- [A Go checkpoint that was resumed twice doubled its edit](bugs/checkpoint-resumed-twice.md)
- [A second tab deleted a closing tab's last edits](bugs/claim-deletes-unload-copy.md)
- [Each read beside an editor merged a clean Yjs document on the event loop](bugs/clean-yjs-document-merged-at-each-read.md)
- [Another subject could take a client ID](bugs/client-id-ownership-expired.md)
- [The close code 1000 confirmed updates that were discarded](bugs/close-code-without-proof.md)
- [Sessions and requests outlived client.close()](bugs/close-waits-for-token.md)
- [A closed voter could report a log without its last append](bugs/closed-voter-reports-an-old-tail.md)
- [The departure of a crowd blocked the event loop](bugs/closing-sessions-is-quadratic.md)
- [Concurrent cold reads filled a link and never finished](bugs/cold-read-collapse.md)
- [A commit waits for a throttled transfer](bugs/commit-waits-for-throttled-transfer.md)
- [A Yjs snapshot with every update was refused](bugs/complete-yjs-snapshot-refused.md)
- [An attempt of a copy got 409 beside another one](bugs/concurrent-copy-is-refused.md)
- [Concurrent edits doubled a saved emoji, or cancelled its deletion](bugs/concurrent-edits-double-saved-emoji.md)
- [Concurrent Yjs requests took a node to 3.4 times its `memory_mb`](bugs/concurrent-yjs-requests-exceed-memory.md)
- [No open finishes on very slow uplinks (open)](bugs/congestion-collapse.md)
- [The console stayed green while its node was paused](bugs/console-of-paused-node.md)
- [A second offline reload with an outdated cache deleted a saved paragraph](bugs/copied-cache-releases-deletion.md)
- [A copy that stops before its reservation blocks its target](bugs/copy-blocks-target-before-reservation.md)
- [A copy discards an acknowledged edit](bugs/copy-discards-acknowledged-edit.md)
- [An edit to a copy is dropped, or is in its log twice](bugs/copy-inherits-client-windows.md)
- [A copy kept an earlier state of a subdocument](bugs/copy-keeps-stale-subdocument.md)
- [A copy loses its source's residency](bugs/copy-loses-residency.md)
- [A copy's subdocuments are empty](bugs/copy-omits-subdocuments.md)
- [TypeScript's `create` returned false for a document that the call had created](bugs/create-returns-false-after-retry.md)
- [Concurrent creations exceed `max_replicas`](bugs/creations-exceed-max-replicas.md)
- [A damaged block on a nearly full disk stops the node](bugs/damage-on-low-disk-stops-node.md)
- [A deleted document without a quorum was never erased](bugs/deleted-document-without-quorum.md)
- [A provider was editable or saved without proof](bugs/deleted-subdocument-is-editable.md)
- [Deleted Yjs text stayed readable](bugs/deleted-yjs-text-stays-readable.md)
- [A repeated DELETE got 204, and the only PUT of a new ID got 200](bugs/deletion-and-creation-answers.md)
- [A deletion waited for the uploads of all other documents](bugs/deletion-behind-other-uploads.md)
- [Deleting an ID did not erase its kept replicas in a home shard that 4039bb0 had revived](bugs/deletion-keeps-unregistered-replicas.md)
- [Deleted documents could not be restored, or came back](bugs/deletion-loses-unarchived-edits.md)
- [A compaction that did not fit blocked every erasure](bugs/deletion-on-low-disk.md)
- [A deletion from between disconnect and connect was not stored until the sync](bugs/deletion-while-disconnected-not-stored.md)
- [The demo showed a stopped cluster as live](bugs/demo-of-stopped-cluster.md)
- [Yjs updates with descending clocks took quadratic time](bugs/descending-yjs-ranges-are-quadratic.md)
- [A large edit and its digest counted as retries of each other](bugs/digest-matches-large-edit.md)
- [`disconnect` forgets the unsaved changes of an unloaded subdocument](bugs/disconnect-forgets-unloaded-subdocument.md)
- [The runbook for original disks lost quorums, and then edits](bugs/disks-return-after-revival.md)
- [A distant site could rarely read a Yjs document in which a job replaced values](bugs/distant-yjs-reader-starves.md)
- [A divided Yjs update showed half of a change](bugs/divided-yjs-update.md)
- [Three `bivane doc` commands did something other than what they reported](bugs/doc-command-reports.md)
- [Limits that were documented after a failing run (open)](bugs/documented-limits.md)
- [A test of slow downloads reset a provider's second connection](bugs/download-test-resets-second-connection.md)
- [A drain and the check of labels ignored the spool](bugs/drain-ignores-spool.md)
- [The wait for a drain never ended while replicas could not move](bugs/drain-waits-for-ever.md)
- [A drain waits silently while another site is full](bugs/drain-waits-for-full-site.md)
- [A drain or a repair waited for a label without naming it](bugs/drain-waits-for-label.md)
- [A restore by 6312968 does not name the group that it replaced](bugs/earlier-restore-names-no-group.md)
- [An edit from a pagehide listener that was older than the client was lost](bugs/early-pagehide-listener.md)
- [An edit after an unpaired high surrogate damaged the next character](bugs/edit-after-unpaired-surrogate.md)
- [An edit submitted while the page unloaded was lost](bugs/edit-at-unload.md)
- [Each edit before an emoji retained a copy of the text after it](bugs/edit-before-emoji-retains-text.md)
- [An edit was applied again as the profile's previous user's](bugs/edit-resent-as-previous-user.md)
- [An edit without a subject was applied twice](bugs/edit-without-subject-applied-twice.md)
- [A document that was being edited could not be deleted beside a slow bucket](bugs/edited-document-is-never-deleted.md)
- [An empty document without a label blocks the restore of a labelled one](bugs/empty-document-blocks-labelled-restore.md)
- [A format without effect damaged an emoji in the local `Y.Doc`](bugs/empty-format-damages-emoji.md)
- [An empty command shifted a home shard's replies](bugs/empty-shard-command.md)
- [An ID that 6312968 created again after a shard revival has two groups of one generation](bugs/equal-generations-after-upgrade.md)
- [A refused append could take effect after its gateway had forgotten the fence count](bugs/evicted-fence-count.md)
- [At a low limit on open files, eviction closes peer connections that are in use](bugs/eviction-closes-active-connections.md)
- [The demo and the Tiptap example showed no failure](bugs/example-pages-hang.md)
- [A forgotten client's edit was applied twice (partly open)](bugs/expired-client-applied-twice.md)
- [One failed getToken showed a stored draft to the next user](bugs/failed-token-shows-previous-draft.md)
- [A failed write discarded a y-websocket client's last updates](bugs/failed-write-discards-updates.md)
- [Any reply counted as a stored object](bugs/fallback-page-counts-as-stored.md)
- [A node reported an ID conflict between two encodings of one value](bugs/false-id-conflict-for-yrs-content.md)
- [A provider reported an ID conflict with its own map key](bugs/false-id-conflict-on-own-key.md)
- [A modified map value from a cache was reported as an ID conflict](bugs/false-yjs-id-conflict.md)
- [A fault with pauses above 40 s moved its documents each time](bugs/fault-with-long-pauses.md)
- [The change feed discarded its progress during an outage](bugs/feed-discards-progress.md)
- [The change feed lags behind another tenant's flood](bugs/feed-lags-behind-a-flood.md)
- [A partial partition of an owner keeps its edits out of the feed](bugs/feed-lags-behind-a-partial-partition.md)
- [The change feed lags while a home shard has no quorum](bugs/feed-lags-without-a-home-shard.md)
- [The change feed missed a snapshot of the same seq and size](bugs/feed-misses-equal-size-snapshot.md)
- [The change feed never had the changes of a slow home shard](bugs/feed-starves-slow-shards.md)
- [A move in progress undid a later move to the current site](bugs/fenced-move-undoes-later-move.md)
- [An append took effect after its refusal, through a second attempt](bugs/fenced-refusal-runs-again.md)
- [A fenced snapshot overwrote its successful retry](bugs/fenced-snapshot-overwrites-retry.md)
- [A finalization shut out an old node that served](bugs/finalize-passes-serving-node.md)
- [A page of 4039bb0 deleted or doubled another user's stored edits](bugs/first-release-deletes-foreign-queue.md)
- [An edit that the first release stored was applied again under the next user](bugs/first-release-edit-applied-twice.md)
- [A revival by the first release did not supersede a longer log](bugs/first-release-revival-lowers-index.md)
- [A home shard that 4039bb0 had revived never regained its documents](bugs/first-release-revival-not-reregistered.md)
- [Flapping links added moves](bugs/flapping-links-add-moves.md)
- [A flush that would have freed space waited for space, and blocked every erasure](bugs/flush-space-check-blocks-erasures.md)
- [A follower without disk space made a move fail with `move_refused`](bugs/follower-size-refusal-fails-move.md)
- [Status counted serving documents as unavailable](bugs/followers-behind-count-as-emptied.md)
- [y-websocket stopped after an outage that outlasted its token](bugs/following-socket-uses-old-token.md)
- [Each forceSync uploaded a provider's unstored updates again](bugs/force-sync-repeats-upload.md)
- [A node with a damaged catalog erased a replica that a revived home shard did not list yet](bugs/forgotten-replica-erased-after-revival.md)
- [A node that could not start still raised the disk format](bugs/format-raised-before-lock.md)
- [A deletion before a shard revival left the document's bytes at a former holder](bugs/former-holder-not-erased-after-revival.md)
- [A full disk and one failure stop a document's edits](bugs/full-disk-and-failure-stop-edits.md)
- [A node with a full disk stayed down after space was freed](bugs/full-disk-stays-full.md)
- [A full document refused a deletion by PATCH](bugs/full-document-refuses-patch-deletion.md)
- [The library's own copies filled localStorage, and the next edit was lost](bugs/full-local-storage.md)
- [Home shards leave and rejoin a full node without end](bugs/full-node-exchanges-shards.md)
- [A full Yjs document was closed for lack of memory, and its test allowed that](bugs/full-yjs-document-memory-refusal.md)
- [A certificate that was installed before its `NotBefore` was never loaded](bugs/future-certificate-never-loaded.md)
- [A failed write left a gap in the browser's store](bugs/gap-after-failed-store-write.md)
- [A session reported a real gap as an outage for ever](bugs/gap-reported-as-outage.md)
- [The Go library reported an applied edit as refused](bugs/go-refusal-of-applied-edit.md)
- [An HTTP request in a callback of the Go library never left a silent node](bugs/go-request-in-callback.md)
- [Idle sockets held every handshake slot of the peer port](bugs/handshake-slots.md)
- [Status called a node without any token key healthy](bugs/healthy-without-token-keys.md)
- [A heartbeat reset a client's reconnect spread](bugs/heartbeat-reset-the-spread.md)
- [A full disk kept owners loaded, and its replicas caught up late](bugs/held-append-keeps-owner-loaded.md)
- [A stopping node discarded the updates of a y-websocket client that has left](bugs/held-yjs-update-discarded-at-stop.md)
- [A held y-websocket change was discarded while an earlier one was being retried](bugs/held-yjs-update-discarded-behind-retried-one.md)
- [A node without memory discarded the updates of a y-websocket client that has left](bugs/held-yjs-update-discarded-without-memory.md)
- [A held y-websocket change was discarded during an outage](bugs/held-yjs-update-lost-in-outage.md)
- [Held y-websocket updates made a node refuse all appends, and exceed its memory](bugs/held-yjs-updates-fill-the-node.md)
- [Held y-websocket updates are lost if their documents do not fit into memory together](bugs/held-yjs-updates-of-large-documents.md)
- [Hocuspocus refused a user who had a valid token](bugs/hocuspocus-refuses-valid-user.md)
- [A Hocuspocus provider reported edits as saved that it had never sent](bugs/hocuspocus-second-handshake.md)
- [Creations collapsed at one slow owner of home shards](bugs/home-shard-collapse.md)
- [An idle HTTP client was told to start again](bugs/idle-http-client-gets-gap.md)
- [Idle HTTP connections of one tenant excluded all others](bugs/idle-http-connections-exclude-others.md)
- [The Hocuspocus import failed on a database in WAL mode](bugs/import-fails-on-wal-database.md)
- [The import of a node's own snapshot discarded its versions](bugs/import-of-own-snapshot-discards-versions.md)
- [An incomplete upload kept the owner's memory for a minute](bugs/incomplete-payload-keeps-memory.md)
- [A report drew an infinite latency as 10 or 100 ms](bugs/infinite-latency-in-chart.md)
- [No `init` succeeded after the arbiter had lost its disk](bugs/init-after-arbiter-disk-loss.md)
- [`init` could place the home shards on a part of the ring](bugs/init-on-partial-ring.md)
- [Text inserted within a surrogate pair left the editor and the document different](bugs/insertion-inside-pair-diverges-editor.md)
- [An interrupted restore from the archive could not be finished](bugs/interrupted-archive-restore-cannot-finish.md)
- [A copy cannot be repeated, or blocks its target](bugs/interrupted-copy-blocks-target.md)
- [A y-websocket download that outlasted its token never ended](bugs/interrupted-yjs-download.md)
- [An isolated node refuses listings and the change feed](bugs/isolated-node-refuses-listing.md)
- [An emulated isolation that began during a join never ended](bugs/isolation-during-join-never-ends.md)
- [Jitter drove a node's uplink to its lowest rate](bugs/jitter-throttles-uplink.md)
- [A node keeps content whose label it has lost](bugs/label-check-omits-inactive-replicas.md)
- [A node was safe to stop while another voter still needed a state transfer](bugs/lagging-voter.md)
- [Large appends ended a conditional writer's reservation](bugs/large-appends-end-a-reservation.md)
- [One edit with a client_seq above 2^53 blocked every TypeScript reader](bugs/large-client-seq-blocks-typescript.md)
- [One large client_seq made a document unreadable in TypeScript](bugs/large-client-seq.md)
- [A large Yjs document could not be read at its editor's node](bugs/large-document-unreadable-beside-editor.md)
- [A large first Open or Request got no answer](bugs/large-open-gets-no-answer.md)
- [A restore of large documents stalled in an idle cluster](bugs/large-restore-stalls.md)
- [Concurrent requests on large Yjs documents almost all failed](bugs/large-yjs-requests-collapse.md)
- [A restarted last survivor refused `remove --lost` with advice that could not work](bugs/last-survivor-wrong-advice.md)
- [The audit saw answers just after 5 s](bugs/late-answers-in-the-audit.md)
- [A burst of cold reads got its first bytes after 8 to 14 s](bugs/late-cold-reads.md)
- [`doc.gc = false` was ignored after the provider's creation](bugs/late-gc-option-is-ignored.md)
- [A late repetition gives a provider deleted text (open)](bugs/late-repetition-of-deleted-text.md)
- [y-websocket clients of a full node missed the last edit](bugs/late-y-websocket-deliveries.md)
- [A compaction or a Yjs update was answered after 6 to 9 s](bugs/late-yjs-request.md)
- [A click before the first sync let two Lexical typists delete a saved paragraph](bugs/lexical-early-caret-deletes-text.md)
- [The libraries stored labelled content in unlabelled documents](bugs/libraries-drop-residency.md)
- [A provider refused a local deletion as half of a cache's change](bugs/local-deletion-counts-as-cache-gap.md)
- [One locked object stopped the expiry](bugs/locked-object-stops-expiry.md)
- [The test of lost documents fails on a busy host](bugs/loss-test-fails-on-busy-host.md)
- [A `DELETE` with another `history_id` deleted a lost document](bugs/lost-document-deleted-with-wrong-history.md)
- [Deleting a lost document left its bytes on former holders](bugs/lost-document-not-erased.md)
- [An inspection, or a restore call with a bad ID, stopped nodes](bugs/maintenance-call-panics-nodes.md)
- [The search for overwritten map values stalled a room and exhausted a node's memory](bugs/map-search-stalls-room-and-node.md)
- [Different content under one Yjs ID counted as saved (partly open)](bugs/missed-id-conflicts.md)
- [A test of a crowded node failed now and then](bugs/mock-pong-resets-spread.md)
- [The answers to a move were not final](bugs/move-answers.md)
- [Documents moved onto nodes that a drain had reported as drained](bugs/move-onto-drained-node.md)
- [A nearly full node never reclaimed deleted data](bugs/nearly-full-disk-never-reclaims.md)
- [A change of the network during a search was lost](bugs/network-change-during-a-search.md)
- [A new request takes the result of an earlier, equal one](bugs/new-request-takes-an-earlier-result.md)
- [The tombstone of an unregistered newer document blocked moves of the registered one](bugs/newer-tombstone-blocks-moves.md)
- [The next editor received deleted Yjs text (partly open)](bugs/next-editor-receives-deleted-text.md)
- [nginx refuses some valid document IDs (open)](bugs/nginx-refuses-valid-ids.md)
- [nginx repeated a write, and its first copy took effect later](bugs/nginx-repeats-writes.md)
- [With five replicas and four failure domains, an empty disk was not refilled](bugs/no-repair-without-fifth-domain.md)
- [One node without token keys turned authorization off](bugs/node-without-token-keys.md)
- [A nested subdocument's draft was lost when its parent was moved during its own transaction](bugs/observer-move-drops-nested-draft.md)
- [A Yjs client's offline paste reached later clients](bugs/offline-deleted-text-is-relayed.md)
- [An edit from a page that never connected was reported as expired](bugs/offline-edit-reported-expired.md)
- [Text that was pasted and deleted offline reached a later reader](bugs/offline-paste-is-sent.md)
- [After an offline reload, typing went into an old state of the draft and was deleted](bugs/offline-reload-shows-old-draft.md)
- [An offline replica kept a deleted document's bytes if the document had moved first](bugs/offline-replica-not-erased-after-move.md)
- [A tab with the first release erased newer stored edits](bugs/old-tab-erases-stored-edits.md)
- [An old tombstone blocked the registration of a newer document](bugs/old-tombstone-blocks-registration.md)
- [An old tombstone hid a document of a later generation](bugs/old-tombstone-hides-document.md)
- [An older live document blocked the registration of a newer one, and both served](bugs/older-document-blocks-registration.md)
- [With Yjs before 13.6.9, a provider dropped received edits](bugs/older-yjs-drops-updates.md)
- [The only voter that reaches a quorum is not elected (partly open)](bugs/only-connected-voter-is-not-elected.md)
- [The runbook returned the next original disk during a repair](bugs/original-disks-returned-during-repair.md)
- [Simulated overloads miss bounds of I10 (partly open)](bugs/overload-bounds.md)
- [A stored queue above 128 MiB was never sent](bugs/oversized-stored-queue.md)
- [One part of a backup looked like the whole](bugs/partial-backup-looks-whole.md)
- [Pastes by y-websocket during an outage are lost](bugs/pastes-during-outage-are-lost.md)
- [Each PATCH left a permanent client record](bugs/patch-leaves-permanent-record.md)
- [A resumed node reported its pause as a blocked event loop](bugs/pause-reported-as-blocked-loop.md)
- [Peer connections took the store's file descriptors](bugs/peers-take-store-descriptors.md)
- [`PendingEdits` left out the edits of a resumed checkpoint (partly open)](bugs/pending-edits-omit-checkpoint.md)
- [Pending Yjs insertions froze each owner of their document](bugs/pending-yjs-clients-block-owner.md)
- [A replacement was accepted behind a pending Yjs update](bugs/pending-yjs-element-counts-as-dependency.md)
- [After a planned stop of all nodes, one absent node blocked most documents](bugs/planned-stop-leaves-moves.md)
- [A forwarding pointer blocked an ID that its revived home shard lacked](bugs/pointer-blocks-free-id.md)
- [Presence above 16 MiB was dropped without a refusal](bugs/presence-overflow.md)
- [An older binary's backup dropped labels](bugs/previous-binary-backup-drops-residency.md)
- [In a full document, the provider's deletion overtook a waiting paste](bugs/provider-deletion-overtakes.md)
- [`provision` dropped shared `seeds`, and the shared default of a column](bugs/provision-drops-shared-default-of-column.md)
- [`provision` dropped the shared keys](bugs/provision-drops-shared-keys.md)
- [`provision` needed the bucket's credentials](bugs/provision-needs-bucket-credentials.md)
- [`provision` refused an intermediate authority](bugs/provision-refuses-intermediate-authority.md)
- [`provision` trusted a retired authority again](bugs/provision-trusts-retired-authority.md)
- [Queued reads never finished if their documents got new snapshots](bugs/queued-read-of-replaced-snapshot.md)
- [Queued native requests ran after their token had expired](bugs/queued-request-outlives-token.md)
- [A backup omitted documents at a site with two nodes](bugs/queued-transfer-behind-router.md)
- [A restore or a revival discarded the queued updates of clients that had left](bugs/queued-update-discarded-in-new-history.md)
- [A queued update was on one disk](bugs/queued-update-has-one-copy.md)
- [A node without any token key stayed ready](bugs/ready-without-token-keys.md)
- [A y-websocket client that reconnected lost the cursors of idle providers](bugs/reconnect-hides-provider-cursors.md)
- [A refresh could add a subject to a session](bugs/refresh-adds-subject.md)
- [An append took effect after a missing document had refused its repetition](bugs/refusal-by-missing-document.md)
- [One client's refusals starve other HTTP writers](bugs/refusals-starve-http-writers.md)
- [A certificate that a reload had refused served HTTPS](bugs/refused-certificate-serves-https.md)
- [A refused copy creates its target](bugs/refused-copy-creates-target.md)
- [A refused HTTP append created its document](bugs/refused-http-append-creates-document.md)
- [A refused move has cancelled another move](bugs/refused-move-cancels-another.md)
- [A refused write creates a labelled document before the finalization](bugs/refused-patch-creates-labelled-document.md)
- [A Yjs update was stored after its refusal](bugs/refused-patch-is-stored.md)
- [A fenced or older snapshot changed a Yjs document](bugs/refused-snapshot-changes-document.md)
- [One refused stored edit ended every later session](bugs/refused-stored-edit-ends-sessions.md)
- [A refused stored edit is uploaded again without backoff](bugs/refused-stored-edit-has-no-backoff.md)
- [A refused subdocument left its provider unsaved for good](bugs/refused-subdocument-never-saved.md)
- [A refused value blocks the stored draft of a subdocument's next instance](bugs/refused-value-blocks-next-subdocument.md)
- [Refused Yjs edits of one tenant delayed all others](bugs/refused-yjs-edits-have-no-cost.md)
- [Moves from several owners take their target beyond its memory budget](bugs/relay-queues-exceed-memory.md)
- [Concurrent cold reads through a relay never finished](bugs/relayed-read-collapse.md)
- [Moves of recently read documents made their target refuse reads](bugs/relays-retain-snapshots.md)
- [A checkpoint of 6312968 was applied twice after the upgrade](bugs/released-checkpoint-applied-twice.md)
- [A reloaded subdocument lacked its own unsaved edits](bugs/reloaded-subdocument-lacks-edits.md)
- [`remove --wait` never ended at a node of the removed site](bugs/remove-wait-never-ends.md)
- [A removed authority kept its connections](bugs/removed-authority.md)
- [A removed token key stayed valid if it was the only one in its file](bugs/removed-token-key-stays-valid.md)
- [The documented renewal of a certificate broke HTTPS](bugs/renewal-loses-hosts.md)
- [A repair held the memory that it needed](bugs/repair-holds-its-memory.md)
- [Many repairs of a home shard looked like a revival](bugs/repairs-look-like-a-revival.md)
- [A repeated `append --lines` compared another subject's edits](bugs/repeated-lines-of-another-subject.md)
- [A restore that was repeated after a shard revival gave a document two owners](bugs/repeated-restore-gives-two-owners.md)
- [An owner that a batch of repairs has replaced is not told](bugs/replaced-owner-is-not-told.md)
- [A restore failed for changes that a revival had not discarded](bugs/replaced-snapshot-passes-for-discarded.md)
- [Replaced snapshots of one seq stay in the log](bugs/replaced-snapshots-stay-in-log.md)
- [A saved y-websocket update is not replayed into a document that barely fits](bugs/replay-skips-reload-queue.md)
- [Waiting requests stop the edits of their connection](bugs/requests-stop-connection.md)
- [A reset between nodes made a move's refusal terminal](bugs/reset-refuses-move.md)
- [A restarted idle node kept the space of deleted ranges](bugs/restart-forgets-garbage.md)
- [A test of queued updates raced with the detection of its partition](bugs/restart-test-races-with-isolation.md)
- [A deferral or a transfer restarted the deadline of a read](bugs/restarted-deadline.md)
- [An import that a late chunk had restarted could lack edits](bugs/restarted-import-has-a-gap.md)
- [A newer document whose nodes restart before a second revival loses its ID](bugs/restarted-newer-document-loses-id.md)
- [A restarted node kept the content of a deleted ID](bugs/restarted-node-keeps-deleted-id.md)
- [A restore of an expired time gave the revived history's state](bugs/restore-after-expiry-of-revived-history.md)
- [A restore call with wrong numbers stopped owners](bugs/restore-call-panics-replicas.md)
- [A site that stopped during a restore failed all its remaining documents](bugs/restore-fails-at-stopped-site.md)
- [A restore failed on a throttled or slow bucket](bugs/restore-fails-on-a-congested-bucket.md)
- [A restore into an empty document kept its history](bugs/restore-into-empty-document.md)
- [A restore kept using a node that was isolated or paused](bugs/restore-keeps-isolated-entry-node.md)
- [A repeated restore from the archive copies its own copies](bugs/restore-selects-its-own-copies.md)
- [A repeated restore reported a changed document as verified](bugs/restore-verifies-other-content.md)
- [restoreVersion doubled content beside the gap of a cache](bugs/restore-version-beside-cache-gap.md)
- [restoreVersion deleted later text, doubled the document, or did nothing](bugs/restore-version-is-not-tied-to-its-call.md)
- [restoreVersion follows the device's clock at nodes of 0.4.0 (open)](bugs/restore-version-uses-device-clock.md)
- [restoreVersion did not finish while its caller typed, or after a refused change](bugs/restore-version-waits-for-later-changes.md)
- [A restore never ended if its node owned a large document of the file](bugs/restore-waits-for-own-memory.md)
- [A checkpoint that was resumed twice acknowledged edits that were never stored](bugs/resumed-checkpoint.md)
- [The retry of a large Yjs import got a terminal 413, although it was stored](bugs/retried-yjs-import-refused.md)
- [A displaced document does not return to its retained copy on a nearly low disk](bugs/return-ignores-retained-copy.md)
- [A client that had returned to its site had no standby for 10 to 20 s](bugs/returned-client-has-no-standby.md)
- [Disks that returned after a revival gave a document two owners](bugs/returned-disks-give-two-owners.md)
- [Text in a reloaded subdocument was called saved and never stored](bugs/reused-yjs-ids.md)
- [A revival applied a deletion that had never taken effect](bugs/revival-applies-uncommitted-deletion.md)
- [A home shard was revived from a replica that repair had replaced](bugs/revival-from-replaced-replica.md)
- [`revive` printed a seq above the edits that it had lost](bugs/revival-reports-seq-beyond-lost-edits.md)
- [`revive` omitted the documents whose recovery was blocked](bugs/revive-omits-blocked-documents.md)
- [`bivane revive` omitted documents and reported success](bugs/revive-omits-documents.md)
- [`bivane revive` could not revive a group whose survivor still led it](bugs/revive-refused-by-growing-log.md)
- [A revived open document was listed as empty](bugs/revived-document-listed-as-empty.md)
- [A revived home shard never learned of the creations and moves that it had missed](bugs/revived-shard-misses-documents.md)
- [A revocation ended the session of a user who still got tokens](bugs/revocation-ends-entitled-session.md)
- [Two ways past a revocation](bugs/revocation-has-gaps.md)
- [Many revocations of one subject froze a node](bugs/revocations-block-event-loop.md)
- [The overlay formed two rings that never merged](bugs/rings-that-never-merge.md)
- [A room opens before its node knows of the document's label (partly open)](bugs/room-opens-before-its-label-is-known.md)
- [A room loaded its document without the memory budget](bugs/room-skips-memory-budget.md)
- [A process that keeps writing takes the disk reserve (open)](bugs/runaway-writer-takes-reserve.md)
- [One broken link let `remove --lost` remove a running node](bugs/running-node-removed-as-lost.md)
- [A node was `safe_to_stop` in a report that listed its co-voter as unreachable](bugs/safe-to-stop-beside-unreachable-voter.md)
- [`safe-to-stop` counted on a full disk](bugs/safe-to-stop-counts-full-disk.md)
- [`safe-to-stop` missed the hung disk of an idle node](bugs/safe-to-stop-misses-hung-disk.md)
- [`waitSaved` resolved for a change that Yjs had not reported yet](bugs/saved-during-unreported-transaction.md)
- [isSaved was true while a refused edit waited in the store](bugs/saved-with-waiting-stored-edit.md)
- [The replay of saved y-websocket updates discarded some, and kept those of deleted documents](bugs/saved-yjs-updates-discarded-or-kept.md)
- [A large file of saved y-websocket updates kept the restarted node overloaded](bugs/saved-yjs-updates-overload-the-next-start.md)
- [After 256 uploads a version had bytes that nobody wrote](bugs/second-upload-hides-snapshots.md)
- [A home shard's record count was too low after a crash](bugs/shard-record-count.md)
- [A home shard's revival replaced intact documents with empty ones](bugs/shard-revival-commits-overwritten-creations.md)
- [A retried snapshot lost its content, and reading it ended the nodes](bugs/shared-parts-discarded.md)
- [A short read waited for the transfers of other readers](bugs/short-read-waits.md)
- [A node that started on a slow disk accepted connections and was silent](bugs/silent-starting-node.md)
- [A subscriber heard nothing while a slow link delayed its edits (partly open)](bugs/silent-subscriber.md)
- [A node panicked when a site failed during a placement review](bugs/site-fails-during-a-review.md)
- [A slow append without `client_id` was stored, but got an error](bugs/slow-anonymous-append-loses-its-ack.md)
- [A starting node with a slow clock accepted expired tokens](bugs/slow-clock-at-start.md)
- [A follower with a slow disk exceeded `memory_mb`](bugs/slow-disk-exceeds-memory.md)
- [Slow downloads make a node refuse another large document](bugs/slow-downloads.md)
- [The TypeScript client keeps a dead connection for 16 s to minutes](bugs/slow-failover-after-repeated-silences.md)
- [A slow move blocked the repair and the deletion of its document](bugs/slow-move-blocks-repair.md)
- [A read that was slower than the snapshots never succeeded](bugs/slow-read-never-succeeds.md)
- [Writing every stored document after a restart takes more than 10 s (open)](bugs/slow-recovery-of-stored-documents.md)
- [A slow y-websocket client was not recognised when it returned](bugs/slow-yjs-client-not-recognised.md)
- [A home shard of three voters can have two owners](bugs/small-home-shard-has-two-owners.md)
- [A Yjs snapshot ahead of the document erased an acknowledged edit](bugs/snapshot-ahead-skips-check.md)
- [One invalid edit kept a snapshot's content from connected clients](bugs/snapshot-content-misses-clients.md)
- [A snapshot ignored the residency of its token](bugs/snapshot-ignores-residency-claim.md)
- [A small snapshot was refused only after 5.7 s](bugs/snapshot-refused-late.md)
- [A snapshot replaced the content of a Yjs document under the same IDs](bugs/snapshot-replaces-content-of-ids.md)
- [A token with only `snapshot` appended edits](bugs/snapshot-token-appends.md)
- [Behind nginx, a snapshot waits 150 s for a hung node](bugs/snapshot-waits-for-hung-node.md)
- [Late fragments of an earlier connection entered another request](bugs/spliced-payload.md)
- [A stale replica suspended an intact document, and an older tombstone then hid it](bugs/stale-replica-suspends-intact-document.md)
- [A stalled upload blocked the next restore](bugs/stalled-restore-upload.md)
- [A busy node ended its standbys when they were needed](bugs/standby-closed-by-a-busy-notice.md)
- [State vectors were outside the memory budget](bugs/state-vectors-exceed-budget.md)
- [Status advises `bivane restore` for an abandoned copy (open)](bugs/status-advises-restore-for-a-copy.md)
- [Status omitted a document whose replicas had all vanished in rollbacks](bugs/status-after-rollbacks.md)
- [Status counted finished restores as unfinished](bugs/status-counts-finished-restore.md)
- [Status counted serving home shards as unavailable](bugs/status-counts-serving-shards.md)
- [Status omitted lost documents whose move a revived home shard had missed](bugs/status-misses-moved-lost-document.md)
- [Status omitted blocked home shards of three voters](bugs/status-omits-blocked-small-shards.md)
- [Status omits a document that is lost just after its move](bugs/status-omits-document-lost-after-move.md)
- [Status omits half-restored documents](bugs/status-omits-half-restored-documents.md)
- [Status omitted revived documents that served nobody](bugs/status-omits-revived-documents.md)
- [A stopping node delayed creations at other sites](bugs/stop-delays-creations.md)
- [Two voters that stopped together passed the ownership back and forth](bugs/stopping-voters-exchange-ownership.md)
- [`--stored-before` admitted objects from after its limit](bugs/stored-before-admits-later-objects.md)
- [After a restore, one stored edit blocked every later edit](bugs/stored-edit-blocks-after-restore.md)
- [A stored edit was sent as the next user's](bugs/stored-edit-sent-as-next-user.md)
- [Stored edits were never sent](bugs/stored-edits-never-sent.md)
- [Stored edits were overtaken or reordered](bugs/stored-edits-reordered.md)
- [Stored edits wait for up to 10 minutes after an outage](bugs/stored-edits-wait-after-reconnects.md)
- [Stored edits waited after an outage of the token backend](bugs/stored-edits-wait-after-token-outage.md)
- [A provider applies half of a change that the document already stores (open)](bugs/stored-half-of-yjs-change.md)
- [A read at a time before 1970 ended three archivers](bugs/stored-object-panics-archiver.md)
- [A reload with offline edits deleted saved content](bugs/stored-yjs-updates-before-history.md)
- [Stored typing was never sent between an undone paste and a paste that does not fit](bugs/stored-yjs-updates-behind-undone-paste.md)
- [Stored Yjs updates deleted saved text when their dependency was lost (partly open)](bugs/stored-yjs-updates-without-dependency.md)
- [Google Cloud Storage, Object Lock and write-once buckets refused uploads](bugs/stores-refuse-uploads.md)
- [Typing in a subdocument is stored as the previous user's](bugs/subdocument-edit-has-previous-author.md)
- [Offline reloads of an edited subdocument take quadratic memory](bugs/subdocument-reloads-take-quadratic-memory.md)
- [A provider's state omitted a subdocument during a transaction](bugs/subdocument-state-is-late.md)
- [A subject's new edit was acknowledged as another writer's retry](bugs/subject-edit-taken-for-shared-edit.md)
- [An offline edit through `provider.session` ended the session](bugs/submitted-edit-ends-provider.md)
- [After a shard revival by 4039bb0 and a later one, `revive` chose the older document without a warning](bugs/successor-of-first-release-revival.md)
- [A returning disk's deletion erased a revived document](bugs/superseded-deletion-erases-revived-document.md)
- [A home shard's former voters served beside its revival (open)](bugs/superseded-home-shard-serves.md)
- [A provider was synced before it had read its store](bugs/sync-precedes-stored-edits.md)
- [A synced y-websocket client stayed behind](bugs/synced-client-stays-behind.md)
- [A terminal error of getToken was ignored at a refresh](bugs/terminal-token-error-ignored.md)
- [Two tests packed the library at the same time](bugs/tests-pack-the-library-together.md)
- [After a third revival, a returned newer document erased a serving older one](bugs/third-revival-erases-serving-document.md)
- [`remove --lost` removed a running node whose certificate was rejected](bugs/tls-rejected-node-removed-as-lost.md)
- [A resumed Go session ends with `already_applied`](bugs/token-error-ends-resumed-session.md)
- [Admitted transfers overfilled a node](bugs/transfers-overfill-node.md)
- [A block that failed one read was quarantined](bugs/transient-read-error-quarantines.md)
- [A trimmed window acknowledged other bytes](bugs/trimmed-window-acks-other-bytes.md)
- [A restore took a truncated listing for the whole bucket](bugs/truncated-bucket-listing.md)
- [Returned disks cost new documents their quorum](bugs/two-replicas-on-emptied-nodes.md)
- [The TypeScript library took already_applied as proof for other bytes](bugs/typescript-already-applied-without-proof.md)
- [The TypeScript library reported an applied edit as refused](bugs/typescript-applied-edit-reported-refused.md)
- [A node with an unconfirmed clock ended a y-websocket client that had a valid token](bugs/unconfirmed-clock-ends-y-websocket.md)
- [Status counts some under-replicated splits twice (open)](bugs/under-replicated-splits-counted-twice.md)
- [An undo turned a saved emoji into U+FFFD](bugs/undo-corrupts-saved-emoji.md)
- [An undo from a former bucket fails for documents that have changed since](bugs/undo-from-former-bucket.md)
- [An undo omits a document that was empty at its time](bugs/undo-omits-empty-document.md)
- [An undo read a drill's documents, and a restored cluster could not undo a deletion](bugs/undo-reads-another-cluster.md)
- [An undo through a node of 0.4.0 took every document for ownerless](bugs/undo-through-previous-release.md)
- [A change that Yjs cannot encode ended the process](bugs/unencodable-yjs-change.md)
- [A deleted document's update stays in an unlinked file](bugs/unlinked-file-keeps-deleted-update.md)
- [On a nearly full disk, a few small deleted documents kept their edits](bugs/unpatchable-block.md)
- [An unregistered replica blocks its node's drain](bugs/unregistered-replica-blocks-drain.md)
- [A closed y-websocket connection held an update outside the memory budget](bugs/unreserved-held-yjs-update.md)
- [An unused claim made a token invalid](bugs/unused-claims.md)
- [Edits that the browser's store could not hold or read were forgotten](bugs/unwritten-edits-are-forgotten.md)
- [A y-websocket update behind a paste is discarded unread](bugs/update-behind-paste-is-unread.md)
- [updateYDoc spread a format, invited a double change, and dropped subdocuments](bugs/update-ydoc.md)
- [The upgrade steps did not say to check for absent nodes](bugs/upgrade-steps-omit-absent-node.md)
- [A node that had missed the finalization stayed refused after its upgrade](bugs/upgraded-absent-node-stays-refused.md)
- [The uplink's rate fell to 40% with distant references](bugs/uplink-rate-after-a-longer-path.md)
- [A revoked user's upload was stored](bugs/upload-outlasts-revocation.md)
- [Uploads blocked the links to an archiver](bugs/uploads-block-an-archivers-links.md)
- [A version was 200 without its edits](bugs/version-read-gets-snapshot.md)
- [A viewer hides the awareness state of another subject (open)](bugs/viewer-hides-awareness.md)
- [A voter's transfer waits behind moves, and a document has no quorum](bugs/voter-waits-behind-moves.md)
- [Queued native requests took a node's memory budget](bugs/waiting-requests-take-memory.md)
- [A room that waits for a dependency keeps its node over budget](bugs/waiting-room-exceeds-budget.md)
- [Checks of load and failovers had been weakened](bugs/weakened-load-checks.md)
- [Rebuilding client windows blocked new clients for seconds](bugs/window-rebuild-blocks-new-clients.md)
- [A wiped node that is its own only seed took itself for the cluster](bugs/wiped-seed-ready-too-early.md)
- [Broadcasts, listings, version reads and HTTP requests had no tenant share](bugs/work-without-a-tenant-share.md)
- [A writer among many misses the first broadcasts](bugs/writer-misses-first-broadcasts.md)
- [One tenant's writes waited for their share for over 10 s after a heal](bugs/writes-wait-for-their-share-after-a-heal.md)
- [A y-websocket client in Node never syncs a document above 100 MiB (open)](bugs/ws-message-limit.md)
- [After a revival, a node discarded a y-websocket user's next update](bugs/y-websocket-author-of-another-history.md)
- [A y-websocket client reconnected for ever without a close code](bugs/y-websocket-reconnects-without-close-code.md)
- [A y-websocket change overtook earlier ones](bugs/yjs-change-overtakes-earlier-ones.md)
- [A y-websocket update was lost if its dependency waited at another node](bugs/yjs-dependency-waits-at-another-node.md)
- [A node refuses a provider of a Yjs document that it cannot decode](bugs/yjs-document-exceeds-memory-budget.md)
- [The owner's copy of a Yjs snapshot was outside the memory budget](bugs/yjs-index-copy-outside-budget.md)
- [The Yjs index waited for the memory of the edits that waited for it](bugs/yjs-index-waits-for-its-waiters.md)
- [A tab's stored Yjs edit waited behind another tab's refused paste](bugs/yjs-queue-waits-behind-other-tab.md)
- [A Yjs queue of the first release deleted saved text after a restore](bugs/yjs-queue-without-metadata.md)
- [A read of a large Yjs document was silent for over 5 s](bugs/yjs-read-waits-for-erasure.md)
- [One Yjs snapshot takes a node above `memory_mb`](bugs/yjs-snapshot-exceeds-memory.md)
- [After a revival, a node stored half of a y-websocket change](bugs/yjs-update-stored-in-another-history.md)
