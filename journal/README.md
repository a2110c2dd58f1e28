# Journal

Each file records one [bug](#bugs) or one design decision: the problem, the options that were tried, their measurements and what failed. A file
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
- [cost-of-fixes.md](cost-of-fixes.md): the saturated edit path before and after the fixes since the second release.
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

## Bugs

Each file says who found a bug, how it showed, its cause, its fix and its test. The [README](../README.md#known-issues) lists those that are open.

- [A resumed node applied a large edit that its client had abandoned](bug-abandoned-large-body.md)
- [A move that had timed out undid the next, confirmed move (partly open)](bug-abandoned-move-undoes-next-move.md)
- [Reads whose clients had left blocked later reads](bug-abandoned-reads.md)
- [A Yjs upload was stored long after its token had expired](bug-announced-upload-outlives-token.md)
- [An applied snapshot got the terminal `deleted`](bug-applied-snapshot-gets-deleted.md)
- [The audit accepted `already_applied` too early, and ran only with tokens](bug-audit-accepts-early-trim.md)
- [The audit sometimes trimmed no window](bug-audit-misses-trimmed-windows.md)
- [A second provider of a Y.Doc had no visible cursor](bug-awareness-clock-restarts.md)
- [A stored Yjs update with reused IDs was deleted or garbled in the background](bug-background-yjs-id-conflict.md)
- [A backup that overlapped a home shard's revival omitted documents](bug-backup-during-revival.md)
- [A backup could join pages of two histories](bug-backup-joins-two-histories.md)
- [A backup skipped a document with many clients](bug-backup-of-many-clients.md)
- [A backup of another release's cluster omitted the client windows](bug-backup-omits-client-windows.md)
- [A backup or restore retried an overloaded document for ever](bug-backup-retries-overload-for-ever.md)
- [Backups and restores timed out on a slow link](bug-backup-timeout-on-slow-link.md)
- [Two differences in one transaction turned emoji into U+FFFD (partly open)](bug-batched-differences-corrupt-emoji.md)
- [A node with a blocked event loop and contended CPUs answers after 10 s](bug-blocked-loop-answers-late.md)
- [A browser repeated a snapshot, and its first copy overwrote a later one](bug-browser-repeats-snapshot.md)
- [A busy page skipped its stored edits](bug-busy-page-skips-stored-edits.md)
- [`BIVANE_CA_FILE` replaced the peer authority](bug-ca-file-variable.md)
- [After a revival, a repeated deletion registered nothing](bug-cached-deletion-not-registered.md)
- [A change was lost if its own listener unloaded the subdocument](bug-change-lost-at-destroy-in-listener.md)
- [A replaced key file was not loaded](bug-changed-key-file-is-not-reloaded.md)
- [Reads of a large Yjs document failed for as long as a job wrote to it](bug-changing-yjs-document-is-never-read.md)
- [A Go checkpoint that was resumed twice doubled its edit](bug-checkpoint-resumed-twice.md)
- [A second tab deleted a closing tab's last edits](bug-claim-deletes-unload-copy.md)
- [Each read beside an editor merged a clean Yjs document on the event loop](bug-clean-yjs-document-merged-at-each-read.md)
- [Another subject could take a client ID](bug-client-id-ownership-expired.md)
- [Sessions and requests outlived client.close()](bug-close-waits-for-token.md)
- [Concurrent cold reads filled a link and never finished](bug-cold-read-collapse.md)
- [A commit waits for a throttled transfer](bug-commit-waits-for-throttled-transfer.md)
- [A Yjs snapshot with every update was refused](bug-complete-yjs-snapshot-refused.md)
- [Concurrent edits doubled a saved emoji, or cancelled its deletion (open)](bug-concurrent-edits-double-saved-emoji.md)
- [Concurrent Yjs requests took a node to 3.4 times its `memory_mb`](bug-concurrent-yjs-requests-exceed-memory.md)
- [No open finishes on very slow uplinks](bug-congestion-collapse.md)
- [The console stayed green while its node was paused](bug-console-of-paused-node.md)
- [A second offline reload with an outdated cache deleted a saved paragraph](bug-copied-cache-releases-deletion.md)
- [TypeScript's `create` returned false for a document that the call had created](bug-create-returns-false-after-retry.md)
- [Concurrent creations exceed `max_replicas`](bug-creations-exceed-max-replicas.md)
- [A damaged block on a nearly full disk stops the node (open)](bug-damage-on-low-disk-stops-node.md)
- [A deleted document without a quorum was never erased](bug-deleted-document-without-quorum.md)
- [Deleted Yjs text stayed readable](bug-deleted-yjs-text-stays-readable.md)
- [A repeated DELETE got 204, and the only PUT of a new ID got 200](bug-deletion-and-creation-answers.md)
- [Deleting an ID did not erase its kept replicas in a home shard that 4039bb0 had revived](bug-deletion-keeps-unregistered-replicas.md)
- [A compaction that did not fit blocked every erasure](bug-deletion-on-low-disk.md)
- [A deletion from between disconnect and connect was not stored until the sync](bug-deletion-while-disconnected-not-stored.md)
- [The demo showed a stopped cluster as live](bug-demo-of-stopped-cluster.md)
- [A large edit and its digest counted as retries of each other](bug-digest-matches-large-edit.md)
- [`disconnect` forgets the unsaved changes of an unloaded subdocument (partly open)](bug-disconnect-forgets-unloaded-subdocument.md)
- [The runbook for original disks lost quorums, and then edits](bug-disks-return-after-revival.md)
- [A distant site could rarely read a Yjs document in which a job replaced values](bug-distant-yjs-reader-starves.md)
- [A divided Yjs update showed half of a change](bug-divided-yjs-update.md)
- [Three `bivane doc` commands did something other than what they reported](bug-doc-command-reports.md)
- [Limits that were documented after a failing run (open)](bug-documented-limits.md)
- [The wait for a drain never ended while replicas could not move](bug-drain-waits-for-ever.md)
- [A drain waits silently while another site is full (open)](bug-drain-waits-for-full-site.md)
- [A restore by 6312968 does not name the group that it replaced](bug-earlier-restore-names-no-group.md)
- [An edit from a pagehide listener that was older than the client was lost](bug-early-pagehide-listener.md)
- [An edit after an unpaired high surrogate damaged the next character (partly open)](bug-edit-after-unpaired-surrogate.md)
- [An edit submitted while the page unloaded was lost](bug-edit-at-unload.md)
- [Each edit before an emoji retained a copy of the text after it](bug-edit-before-emoji-retains-text.md)
- [An edit was applied again as the profile's previous user's](bug-edit-resent-as-previous-user.md)
- [An edit without a subject was applied twice](bug-edit-without-subject-applied-twice.md)
- [A format without effect damaged an emoji in the local `Y.Doc`](bug-empty-format-damages-emoji.md)
- [An empty command shifted a home shard's replies](bug-empty-shard-command.md)
- [An ID that 6312968 created again after a shard revival has two groups of one generation](bug-equal-generations-after-upgrade.md)
- [A refused append could take effect after its gateway had forgotten the fence count](bug-evicted-fence-count.md)
- [At a low limit on open files, eviction closes peer connections that are in use](bug-eviction-closes-active-connections.md)
- [A forgotten client's edit was applied twice](bug-expired-client-applied-twice.md)
- [One failed getToken showed a stored draft to the next user](bug-failed-token-shows-previous-draft.md)
- [A node reported an ID conflict between two encodings of one value](bug-false-id-conflict-for-yrs-content.md)
- [A provider reported an ID conflict with its own map key](bug-false-id-conflict-on-own-key.md)
- [A modified map value from a cache was reported as an ID conflict](bug-false-yjs-id-conflict.md)
- [A fault with pauses above 40 s moved its documents each time](bug-fault-with-long-pauses.md)
- [A move in progress undid a later move to the current site](bug-fenced-move-undoes-later-move.md)
- [A fenced snapshot overwrote its successful retry](bug-fenced-snapshot-overwrites-retry.md)
- [A page of 4039bb0 deleted or doubled another user's stored edits](bug-first-release-deletes-foreign-queue.md)
- [An edit that the first release stored was applied again under the next user](bug-first-release-edit-applied-twice.md)
- [A revival by the first release did not supersede a longer log](bug-first-release-revival-lowers-index.md)
- [A home shard that 4039bb0 had revived never regained its documents](bug-first-release-revival-not-reregistered.md)
- [Flapping links add too many moves (open)](bug-flapping-links-add-moves.md)
- [A flush that would have freed space waited for space, and blocked every erasure](bug-flush-space-check-blocks-erasures.md)
- [A follower without disk space made a move fail with `move_refused`](bug-follower-size-refusal-fails-move.md)
- [A node with a damaged catalog erased a replica that a revived home shard did not list yet](bug-forgotten-replica-erased-after-revival.md)
- [A node that could not start still raised the disk format](bug-format-raised-before-lock.md)
- [A deletion before a shard revival left the document's bytes at a former holder](bug-former-holder-not-erased-after-revival.md)
- [A node with a full disk stayed down after space was freed](bug-full-disk-stays-full.md)
- [A full document refused a deletion by PATCH](bug-full-document-refuses-patch-deletion.md)
- [The library's own copies filled localStorage, and the next edit was lost](bug-full-local-storage.md)
- [Home shards leave and rejoin a full node without end](bug-full-node-exchanges-shards.md)
- [A full Yjs document was closed for lack of memory, and its test allowed that](bug-full-yjs-document-memory-refusal.md)
- [A certificate that was installed before its `NotBefore` was never loaded](bug-future-certificate-never-loaded.md)
- [A failed write left a gap in the browser's store](bug-gap-after-failed-store-write.md)
- [A session reported a real gap as an outage for ever](bug-gap-reported-as-outage.md)
- [The Go library reported an applied edit as refused](bug-go-refusal-of-applied-edit.md)
- [An HTTP request in a callback of the Go library never left a silent node](bug-go-request-in-callback.md)
- [Idle sockets held every handshake slot of the peer port](bug-handshake-slots.md)
- [Status called a node without any token key healthy](bug-healthy-without-token-keys.md)
- [A stopping node discarded the updates of a y-websocket client that has left](bug-held-yjs-update-discarded-at-stop.md)
- [A held y-websocket change was discarded while an earlier one was being retried](bug-held-yjs-update-discarded-behind-retried-one.md)
- [A node without memory discarded the updates of a y-websocket client that has left](bug-held-yjs-update-discarded-without-memory.md)
- [A held y-websocket change was discarded during an outage](bug-held-yjs-update-lost-in-outage.md)
- [Held y-websocket updates made a node refuse all appends, and exceed its memory](bug-held-yjs-updates-fill-the-node.md)
- [Held y-websocket updates are lost if their documents do not fit into memory together](bug-held-yjs-updates-of-large-documents.md)
- [An idle HTTP client was told to start again](bug-idle-http-client-gets-gap.md)
- [An incomplete upload kept the owner's memory for a minute](bug-incomplete-payload-keeps-memory.md)
- [A report drew an infinite latency as 10 or 100 ms](bug-infinite-latency-in-chart.md)
- [No `init` succeeded after the arbiter had lost its disk](bug-init-after-arbiter-disk-loss.md)
- [`init` could place the home shards on a part of the ring](bug-init-on-partial-ring.md)
- [Text inserted within a surrogate pair left the editor and the document different (open)](bug-insertion-inside-pair-diverges-editor.md)
- [A y-websocket download that outlasted its token never ended](bug-interrupted-yjs-download.md)
- [Jitter drove a node's uplink to its lowest rate](bug-jitter-throttles-uplink.md)
- [A node was safe to stop while another voter still needed a state transfer](bug-lagging-voter.md)
- [One edit with a client_seq above 2^53 blocked every TypeScript reader](bug-large-client-seq-blocks-typescript.md)
- [One large client_seq made a document unreadable in TypeScript](bug-large-client-seq.md)
- [A large first Open or Request got no answer](bug-large-open-gets-no-answer.md)
- [A restore of large documents stalled in an idle cluster](bug-large-restore-stalls.md)
- [Concurrent requests on large Yjs documents almost all failed](bug-large-yjs-requests-collapse.md)
- [A restarted last survivor refused `remove --lost` with advice that could not work](bug-last-survivor-wrong-advice.md)
- [A burst of cold reads got its first bytes after 8 to 14 s](bug-late-cold-reads.md)
- [`doc.gc = false` was ignored after the provider's creation](bug-late-gc-option-is-ignored.md)
- [A compaction or a Yjs update was answered after 6 to 9 s](bug-late-yjs-request.md)
- [A click before the first sync let two Lexical typists delete a saved paragraph](bug-lexical-early-caret-deletes-text.md)
- [The test of lost documents fails on a busy host](bug-loss-test-fails-on-busy-host.md)
- [Deleting a lost document left its bytes on former holders](bug-lost-document-not-erased.md)
- [The search for overwritten map values stalled a room and exhausted a node's memory](bug-map-search-stalls-room-and-node.md)
- [Different content under one Yjs ID counted as saved (partly open)](bug-missed-id-conflicts.md)
- [The answers to a move were not final](bug-move-answers.md)
- [Documents moved onto nodes that a drain had reported as drained](bug-move-onto-drained-node.md)
- [A nearly full node never reclaimed deleted data](bug-nearly-full-disk-never-reclaims.md)
- [The tombstone of an unregistered newer document blocked moves of the registered one](bug-newer-tombstone-blocks-moves.md)
- [The next editor received deleted Yjs text](bug-next-editor-receives-deleted-text.md)
- [nginx refuses some valid document IDs (open)](bug-nginx-refuses-valid-ids.md)
- [nginx repeated a write, and its first copy took effect later](bug-nginx-repeats-writes.md)
- [With five replicas and four failure domains, an empty disk was not refilled](bug-no-repair-without-fifth-domain.md)
- [One node without token keys turned authorization off](bug-node-without-token-keys.md)
- [A nested subdocument's draft was lost when its parent was moved during its own transaction](bug-observer-move-drops-nested-draft.md)
- [An edit from a page that never connected was reported as expired](bug-offline-edit-reported-expired.md)
- [After an offline reload, typing went into an old state of the draft and was deleted](bug-offline-reload-shows-old-draft.md)
- [An offline replica kept a deleted document's bytes if the document had moved first](bug-offline-replica-not-erased-after-move.md)
- [A tab with the first release erased newer stored edits](bug-old-tab-erases-stored-edits.md)
- [An old tombstone blocked the registration of a newer document](bug-old-tombstone-blocks-registration.md)
- [An old tombstone hid a document of a later generation](bug-old-tombstone-hides-document.md)
- [An older live document blocked the registration of a newer one, and both served](bug-older-document-blocks-registration.md)
- [With Yjs before 13.6.9, a provider dropped received edits](bug-older-yjs-drops-updates.md)
- [The only voter that reaches a quorum is not elected](bug-only-connected-voter-is-not-elected.md)
- [The runbook returned the next original disk during a repair](bug-original-disks-returned-during-repair.md)
- [Simulated overloads miss bounds of I10](bug-overload-bounds.md)
- [A stored queue above 128 MiB was never sent](bug-oversized-stored-queue.md)
- [One part of a backup looked like the whole](bug-partial-backup-looks-whole.md)
- [Pastes by y-websocket during an outage are lost (open)](bug-pastes-during-outage-are-lost.md)
- [Each PATCH left a permanent client record](bug-patch-leaves-permanent-record.md)
- [A resumed node reported its pause as a blocked event loop](bug-pause-reported-as-blocked-loop.md)
- [Peer connections took the store's file descriptors](bug-peers-take-store-descriptors.md)
- [`PendingEdits` left out the edits of a resumed checkpoint](bug-pending-edits-omit-checkpoint.md)
- [A replacement was accepted behind a pending Yjs update](bug-pending-yjs-element-counts-as-dependency.md)
- [A forwarding pointer blocked an ID that its revived home shard lacked](bug-pointer-blocks-free-id.md)
- [Presence above 16 MiB was dropped without a refusal](bug-presence-overflow.md)
- [In a full document, the provider's deletion overtook a waiting paste](bug-provider-deletion-overtakes.md)
- [Queued reads never finished if their documents got new snapshots](bug-queued-read-of-replaced-snapshot.md)
- [Queued native requests ran after their token had expired](bug-queued-request-outlives-token.md)
- [A backup omitted documents at a site with two nodes](bug-queued-transfer-behind-router.md)
- [A node without any token key stayed ready](bug-ready-without-token-keys.md)
- [A y-websocket client that reconnected lost the cursors of idle providers](bug-reconnect-hides-provider-cursors.md)
- [A refresh could add a subject to a session](bug-refresh-adds-subject.md)
- [A certificate that a reload had refused served HTTPS](bug-refused-certificate-serves-https.md)
- [A refused HTTP append created its document](bug-refused-http-append-creates-document.md)
- [A refused move has cancelled another move](bug-refused-move-cancels-another.md)
- [A fenced or older snapshot changed a Yjs document](bug-refused-snapshot-changes-document.md)
- [One refused stored edit ended every later session](bug-refused-stored-edit-ends-sessions.md)
- [A refused stored edit is uploaded again without backoff](bug-refused-stored-edit-has-no-backoff.md)
- [A refused subdocument left its provider unsaved for good](bug-refused-subdocument-never-saved.md)
- [A refused value blocks the stored draft of a subdocument's next instance (open)](bug-refused-value-blocks-next-subdocument.md)
- [Moves from several owners take their target beyond its memory budget](bug-relay-queues-exceed-memory.md)
- [Concurrent cold reads through a relay never finished](bug-relayed-read-collapse.md)
- [Moves of recently read documents made their target refuse reads](bug-relays-retain-snapshots.md)
- [A checkpoint of 6312968 was applied twice after the upgrade](bug-released-checkpoint-applied-twice.md)
- [A reloaded subdocument lacked its own unsaved edits](bug-reloaded-subdocument-lacks-edits.md)
- [`remove --wait` never ended at a node of the removed site](bug-remove-wait-never-ends.md)
- [A removed authority kept its connections](bug-removed-authority.md)
- [A removed token key stayed valid if it was the only one in its file](bug-removed-token-key-stays-valid.md)
- [The documented renewal of a certificate broke HTTPS](bug-renewal-loses-hosts.md)
- [A repeated `append --lines` compared another subject's edits](bug-repeated-lines-of-another-subject.md)
- [A restore that was repeated after a shard revival gave a document two owners](bug-repeated-restore-gives-two-owners.md)
- [Replaced snapshots of one seq stay in the log](bug-replaced-snapshots-stay-in-log.md)
- [A saved y-websocket update is not replayed into a document that barely fits](bug-replay-skips-reload-queue.md)
- [Waiting requests stop the edits of their connection](bug-requests-stop-connection.md)
- [A reset between nodes made a move's refusal terminal](bug-reset-refuses-move.md)
- [A restarted idle node kept the space of deleted ranges](bug-restart-forgets-garbage.md)
- [A deferral or a transfer restarted the deadline of a read](bug-restarted-deadline.md)
- [An import that a late chunk had restarted could lack edits](bug-restarted-import-has-a-gap.md)
- [A newer document whose nodes restart before a second revival loses its ID](bug-restarted-newer-document-loses-id.md)
- [A restarted node kept the content of a deleted ID](bug-restarted-node-keeps-deleted-id.md)
- [A site that stopped during a restore failed all its remaining documents](bug-restore-fails-at-stopped-site.md)
- [A restore into an empty document kept its history](bug-restore-into-empty-document.md)
- [A repeated restore reported a changed document as verified](bug-restore-verifies-other-content.md)
- [A restore never ended if its node owned a large document of the file](bug-restore-waits-for-own-memory.md)
- [A checkpoint that was resumed twice acknowledged edits that were never stored](bug-resumed-checkpoint.md)
- [The retry of a large Yjs import got a terminal 413, although it was stored](bug-retried-yjs-import-refused.md)
- [A displaced document does not return to its retained copy on a nearly low disk (open)](bug-return-ignores-retained-copy.md)
- [Disks that returned after a revival gave a document two owners](bug-returned-disks-give-two-owners.md)
- [Text in a reloaded subdocument was called saved and never stored](bug-reused-yjs-ids.md)
- [A home shard was revived from a replica that repair had replaced](bug-revival-from-replaced-replica.md)
- [`bivane revive` omitted documents and reported success](bug-revive-omits-documents.md)
- [`bivane revive` could not revive a group whose survivor still led it](bug-revive-refused-by-growing-log.md)
- [A revived home shard never learned of the creations and moves that it had missed](bug-revived-shard-misses-documents.md)
- [The overlay formed two rings that never merged](bug-rings-that-never-merge.md)
- [One broken link let `remove --lost` remove a running node](bug-running-node-removed-as-lost.md)
- [A node was `safe_to_stop` in a report that listed its co-voter as unreachable](bug-safe-to-stop-beside-unreachable-voter.md)
- [`waitSaved` resolved for a change that Yjs had not reported yet](bug-saved-during-unreported-transaction.md)
- [isSaved was true while a refused edit waited in the store](bug-saved-with-waiting-stored-edit.md)
- [The replay of saved y-websocket updates discarded some, and kept those of deleted documents](bug-saved-yjs-updates-discarded-or-kept.md)
- [A large file of saved y-websocket updates kept the restarted node overloaded](bug-saved-yjs-updates-overload-the-next-start.md)
- [A home shard's record count was too low after a crash](bug-shard-record-count.md)
- [A short read waited for the transfers of other readers](bug-short-read-waits.md)
- [A node that started on a slow disk accepted connections and was silent](bug-silent-starting-node.md)
- [A subscriber heard nothing while a slow link delayed its edits](bug-silent-subscriber.md)
- [A starting node with a slow clock accepted expired tokens](bug-slow-clock-at-start.md)
- [A follower with a slow disk exceeded `memory_mb`](bug-slow-disk-exceeds-memory.md)
- [Slow downloads make a node refuse another large document](bug-slow-downloads.md)
- [The TypeScript client keeps a dead connection for 16 s to minutes](bug-slow-failover-after-repeated-silences.md)
- [A slow move blocked the repair and the deletion of its document](bug-slow-move-blocks-repair.md)
- [A read that was slower than the snapshots never succeeded](bug-slow-read-never-succeeds.md)
- [Writing every stored document after a restart takes more than 10 s (open)](bug-slow-recovery-of-stored-documents.md)
- [A slow y-websocket client was not recognised when it returned](bug-slow-yjs-client-not-recognised.md)
- [A Yjs snapshot ahead of the document erased an acknowledged edit](bug-snapshot-ahead-skips-check.md)
- [One invalid edit kept a snapshot's content from connected clients](bug-snapshot-content-misses-clients.md)
- [A small snapshot was refused only after 5.7 s](bug-snapshot-refused-late.md)
- [A token with only `snapshot` appended edits](bug-snapshot-token-appends.md)
- [Behind nginx, a snapshot waits 150 s for a hung node (partly open)](bug-snapshot-waits-for-hung-node.md)
- [Late fragments of an earlier connection entered another request](bug-spliced-payload.md)
- [A stale replica suspended an intact document, and an older tombstone then hid it](bug-stale-replica-suspends-intact-document.md)
- [A stalled upload blocked the next restore](bug-stalled-restore-upload.md)
- [Status omitted a document whose replicas had all vanished in rollbacks](bug-status-after-rollbacks.md)
- [Status omitted lost documents whose move a revived home shard had missed](bug-status-misses-moved-lost-document.md)
- [Status omits a document that is lost just after its move](bug-status-omits-document-lost-after-move.md)
- [Status omits half-restored documents (open)](bug-status-omits-half-restored-documents.md)
- [A stopping node delayed creations at other sites](bug-stop-delays-creations.md)
- [Two voters that stopped together passed the ownership back and forth](bug-stopping-voters-exchange-ownership.md)
- [After a restore, one stored edit blocked every later edit](bug-stored-edit-blocks-after-restore.md)
- [A stored edit was sent as the next user's](bug-stored-edit-sent-as-next-user.md)
- [Stored edits were never sent](bug-stored-edits-never-sent.md)
- [Stored edits were overtaken or reordered](bug-stored-edits-reordered.md)
- [Stored edits wait for up to 10 minutes after an outage](bug-stored-edits-wait-after-reconnects.md)
- [Stored edits waited after an outage of the token backend](bug-stored-edits-wait-after-token-outage.md)
- [A provider applies half of a change that the document already stores (open)](bug-stored-half-of-yjs-change.md)
- [A reload with offline edits deleted saved content](bug-stored-yjs-updates-before-history.md)
- [Stored typing was never sent between an undone paste and a paste that does not fit](bug-stored-yjs-updates-behind-undone-paste.md)
- [Stored Yjs updates deleted saved text when their dependency was lost](bug-stored-yjs-updates-without-dependency.md)
- [Typing in a subdocument is stored as the previous user's (open)](bug-subdocument-edit-has-previous-author.md)
- [Offline reloads of an edited subdocument take quadratic memory (open)](bug-subdocument-reloads-take-quadratic-memory.md)
- [A provider's state omitted a subdocument during a transaction](bug-subdocument-state-is-late.md)
- [A subject's new edit was acknowledged as another writer's retry](bug-subject-edit-taken-for-shared-edit.md)
- [After a shard revival by 4039bb0 and a later one, `revive` chose the older document without a warning](bug-successor-of-first-release-revival.md)
- [A returning disk's deletion erased a revived document](bug-superseded-deletion-erases-revived-document.md)
- [A home shard's former voters served beside its revival](bug-superseded-home-shard-serves.md)
- [A provider was synced before it had read its store](bug-sync-precedes-stored-edits.md)
- [A synced y-websocket client stayed behind](bug-synced-client-stays-behind.md)
- [A terminal error of getToken was ignored at a refresh](bug-terminal-token-error-ignored.md)
- [After a third revival, a returned newer document erased a serving older one](bug-third-revival-erases-serving-document.md)
- [`remove --lost` removed a running node whose certificate was rejected](bug-tls-rejected-node-removed-as-lost.md)
- [A resumed Go session ends with `already_applied`](bug-token-error-ends-resumed-session.md)
- [Admitted transfers overfilled a node](bug-transfers-overfill-node.md)
- [A block that failed one read was quarantined](bug-transient-read-error-quarantines.md)
- [A trimmed window acknowledged other bytes](bug-trimmed-window-acks-other-bytes.md)
- [The TypeScript library took already_applied as proof for other bytes](bug-typescript-already-applied-without-proof.md)
- [The TypeScript library reported an applied edit as refused](bug-typescript-applied-edit-reported-refused.md)
- [A node with an unconfirmed clock ended a y-websocket client that had a valid token](bug-unconfirmed-clock-ends-y-websocket.md)
- [An undo turned a saved emoji into U+FFFD](bug-undo-corrupts-saved-emoji.md)
- [A change that Yjs cannot encode ended the process](bug-unencodable-yjs-change.md)
- [A deleted document's update stays in an unlinked file (open)](bug-unlinked-file-keeps-deleted-update.md)
- [On a nearly full disk, a few small deleted documents kept their edits](bug-unpatchable-block.md)
- [An unregistered replica blocks its node's drain](bug-unregistered-replica-blocks-drain.md)
- [A closed y-websocket connection held an update outside the memory budget](bug-unreserved-held-yjs-update.md)
- [An unused claim made a token invalid](bug-unused-claims.md)
- [A y-websocket update behind a paste is discarded unread](bug-update-behind-paste-is-unread.md)
- [The upgrade steps did not say to check for absent nodes](bug-upgrade-steps-omit-absent-node.md)
- [Queued native requests took a node's memory budget](bug-waiting-requests-take-memory.md)
- [A room that waits for a dependency keeps its node over budget](bug-waiting-room-exceeds-budget.md)
- [Checks of load and failovers had been weakened](bug-weakened-load-checks.md)
- [Rebuilding client windows blocked new clients for seconds](bug-window-rebuild-blocks-new-clients.md)
- [A wiped node that is its own only seed took itself for the cluster](bug-wiped-seed-ready-too-early.md)
- [A y-websocket client in Node never syncs a document above 100 MiB (open)](bug-ws-message-limit.md)
- [After a revival, a node discarded a y-websocket user's next update](bug-y-websocket-author-of-another-history.md)
- [A y-websocket client reconnected for ever without a close code](bug-y-websocket-reconnects-without-close-code.md)
- [A y-websocket change overtook earlier ones](bug-yjs-change-overtakes-earlier-ones.md)
- [A y-websocket update was lost if its dependency waited at another node](bug-yjs-dependency-waits-at-another-node.md)
- [A tab's stored Yjs edit waited behind another tab's refused paste](bug-yjs-queue-waits-behind-other-tab.md)
- [A Yjs queue of the first release deleted saved text after a restore](bug-yjs-queue-without-metadata.md)
- [A read of a large Yjs document was silent for over 5 s](bug-yjs-read-waits-for-erasure.md)
- [One Yjs snapshot takes a node above `memory_mb` (open)](bug-yjs-snapshot-exceeds-memory.md)
- [After a revival, a node stored half of a y-websocket change](bug-yjs-update-stored-in-another-history.md)
