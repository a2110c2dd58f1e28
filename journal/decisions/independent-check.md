# The independent check

The simulator, the bench's checker and the client libraries share assumptions with the fabric. So the promises
were checked again from outside, with [`test/audit`](../../docs/reference/test-tools.md#audit): a recorder and checker written from the
documentation alone, by a model that wrote none of the product and fixed none of it.

The sections up to [Wrong guesses](#wrong-guesses) are about the first release. The later ones are about
[the recovery and fencing rules](#the-recovery-and-fencing-rules) that followed it, and about [overload, the cache and retained copies](#overload-the-cache-and-retained-copies). The last is about [release 0.4.0](#release-040).

## Result

The first release's last check ran on the code of commit `e88ff56`, on one machine and on separate ones. **It found no violation.**
Each run was made once. Earlier checks had [25 findings](#findings).

### On one machine

Its 10 runs, five at a time on 16 cores, had 60 rounds of faults and 2,837,425 events. Counted for each node, the faults were 535 old and 270 empty
disks, 409 power losses, 458 crashes, 126 pauses and 44 graceful restarts, beside 595 partitions and 48 drain requests.
Seeds 1301 to 1307 were new, and the others had failed on earlier commits. A seed does not fix the timing, so the
evidence for each fix is its regression test.

| seed | cluster | scale | events | slowest edit after a heal | violations |
|---|---|---|---|---|---|
| 1301 | 8 sites, `--revive` | 1 | 542,840 | 2.3 s | 0 |
| 1302 | 6 sites, `--revive`, TypeScript in Chromium | 0.5 | 214,321 | 2.5 s | 0 |
| 1303 | `shared-domains.csv` | 0.5 | 185,793 | 7.5 s | 0 |
| 1304 | `shared-domains.csv`, 2 nodes a site | 0.5 | 192,060 | 5.6 s | 0 |
| 1305 | 3 sites | 0.5 | 316,165 | 2.2 s | 0 |
| 1306 | 12 sites | 1 | 481,684 | 4.4 s | 0 |
| 1307 | 9 sites, `--replicas 5 --revive` | 0.5 | 201,158 | 3.0 s | 0 |
| 900 | 8 sites | 0.7 | 288,673 | 4.2 s | 0 |
| 1002 | 5 sites of 2 nodes, `--revive` | 0.5 | 234,051 | 1.8 s | 0 |
| 1004 | `shared-domains.csv`, 2 nodes a site, `--replicas 5` | 0.5 | 180,680 | 4.3 s | 0 |

| promise | checked | result |
|---|---|---|
| P1: an ack names two failure domains, or three with five replicas | 665,978 acks | held |
| P1: an acknowledged edit is in every later read | 143,777 reads and opens, and a final read of 4,659 documents | held |
| P2: one order; each edit once, in its client's order and in real-time order | 5,942,496 observations of edits | held |
| P2: linearizable reads and gapless subscriptions | those reads, and 1,489,574 pages | held |
| P3: one owner for each epoch, and no answer from a replaced one | 2,199,833 responses | held |
| P4: at most 3 forwards for each attempt | 721,657 routes, as the nodes report them | held |
| P5: edits are acknowledged and subscribers current within 10 s of a heal | 60,660 edits, 26,325 checks of subscribers | held, with hundreds of documents |
| Replicas are as many as configured, and in different failure domains | 5,770 locations | held |
| A document is created once, `not_found` is linearizable, and a deleted name stays deleted | 1,389, 934 and 10,038 responses | held |
| `expected_seq` is honoured, a refused edit is not applied, and each 409 states a true cause | 641,385 edits, 18,407 refusals | held |
| A snapshot is returned unchanged and is not lost; `limit` and `more` are exact | 19,210 snapshots, 154,809 pages | held |
| A page is at least as recent as `known_seq` | 49,543 reads | held |
| Errors have the documented code, status and retry hint | 92,234 errors | held |
| A request is answered within 5 s (checked at 7 s) | 875,176 requests | held |
| Presence reaches the other sessions, and ends with its session | 11,604 pairs of sessions, 10 s after a heal | held |
| Yjs: `synced` has every stored update, updates are unchanged and in order, and clients converge | 2,077 syncs, 229,188 spans | held |
| The libraries hide every fault, and report each ack and edit once and in order | 81,762 edits in Go, 80,020 in Node, 6,838 in Chromium | held |
| Replication returns to full, no node exits by itself, and `revive` revives nothing that has a majority | 60 rounds | held |
| A backup under load and faults has a consistent prefix with every earlier edit and deletion | 5,759 restored documents of 130 backups, 1,205,782 edits | held |
| A restore may be interrupted, serves no partial document, and keeps the client windows | 13,372 reads, 21,116 edits sent again | held |
| After the loss of a majority under load, `revive` keeps the seq that it reports, loses at most the last second, and restores service | 705 documents in 4 runs | held |

P5 as first written has no limit on the number of documents. [Guarantees](../../docs/guide/guarantees.md) now states one: of tens of
thousands that are written at once on one node, the last wait longer. The audit does not reach that scale.

### On separate machines

Eight 2-core virtual machines each ran a site of two nodes, with HTTPS, tokens and no emulation, in two groups 80 ms apart.
A ninth ran `audit run --seed 802` for 205 s, with its moves, storms, backups and both libraries, in four rounds:

1. A pause, a power loss, an old disk, a crash, and two sites cut off.
2. An empty disk twice, a disk at 10 operations a second, a one-way partition, and a power loss of all servers.
3. A rotation of the token key, the authority and every certificate, with a power loss; 15% packet loss; a site at 3 Mbit/s; the groups cut apart.
4. A site cut off for 31 s, a power loss of one group, a disk from the first round, and a power loss of all servers.

None of its 588,667 events broke a rule. All 106,317 acks were kept. The slowest edit took 2.5 s from a `--heal-at` time, each at most
0.5 s after the last fault. Replication was full after each round, and the old token got 401 after the rotation.

### Other checks

Their scripts are not in the repository.

| promise | commit | result |
|---|---|---|
| HTTP statuses, malformed numbers, document IDs, the 4 MiB limit, the 256-edit window, origins and `Host` | `e88ff56` | As documented |
| Deletion erases the bytes from every node's files, also after a move | `e88ff56` | From 6 files to 0 in 1 s |
| A backup in three parts restores into a new, smaller cluster; a damaged file and a document with other content are refused | `e88ff56` | 104 documents are equal |
| Native and Yjs limits, close codes, token expiry and refresh | `24c45cf` | As documented |
| 11 kinds of token on 18 endpoints | `24c45cf` | As documented |
| A cut-off region keeps editing its closed documents | `24c45cf` | 40 of 40, through other sites of the region |
| A distant conditional append succeeds at the third attempt | `24c45cf` | 8 of 8 |
| A full disk causes a failover, and the node returns by itself | `24c45cf` | No edit lost |
| The commands; `dev` keeps its documents; the 128 MiB limit | `24c45cf` | As documented |
| No open port without token keys, no token in a log, and a removed site is refused | `24c45cf` | As documented |

Not audited: latency and scale, the placement rules, stored edits across a page reload, and sessions that stay open through
a revival (`history_lost`).

## Findings

Each was fixed in the product, or for 4 and 21 in the documentation, and then checked again.

| | symptom | cause | after the fix |
|---|---|---|---|
| 1 | A lone `DELETE` deleted the document and got 410, also without faults. | The router repeated the request, and reported the second attempt's result. | 204 |
| 2 | A repair never ended after a node returned with an empty disk and then with an old one. | The owner added a learner on the node of the lost voter. The old disk brought that voter back, a node holds one replica of a key, and "lost" was never cleared. | Every round returns to full replication. |
| 3 | A deleted document's bytes stayed in the log of a former replica, without faults. | A dropped follower was told only through another dropped member. | No file has the bytes after 6 s. |
| 4 | A refused first append creates the document, although a terminal error "had no effect". | Creation precedes validation. | Documented |
| 5 | After a quick wipe, `status` showed no under-replicated split and every node safe to stop, while 1,717 replicas were missing. | The census counted a loss only at a loaded owner. | It reaches 0 only when no replica is missing. |
| 6 | `PUT snapshot` had no answer after 8 s. | The Yjs check and the write each had 5 s. | No case |
| 7 | After an outage an editor waited up to 17.7 s. Without faults, 150 appends behind a missing one took 16.6 s to fail. | The session answered one of them in each round trip, and a client may resend only after the last. | 0.3 s |
| 8 | In a site with two nodes, requests had no answer for up to 9 s. | A retry at the site's next node got a new 5 s. | No case |
| 9 | Two documents were writable 11.2 s after a heal, when 90% took 1.7 s. | A demanded recovery waited in the start-up batch, which the owner answers at one election a millisecond or slower. The mechanism was reproduced; that it caused this run's miss is inferred. | The reproduction went from 9.2 s to 5.0 s, one run each, with the owner on a third of a core. |
| 10 | A session's appends got `unavailable` after up to 10 s. | An append behind a gap was sent again with a new 5 s. | `TestDeferredAppendKeepsItsDeadline` |
| 11 | After a link failure, two distant sites lacked each other's presence for 13 s. | The release of an old subscription voided the next one, repeatedly. | `TestDistantSiteReattachesWhileEditsArrive` |
| 12 | After a restart, a site had no presence and polled for edits. | The fix of 11 numbered subscriptions from 0 in each boot, so a release for the old boot voided the new ones. | `TestReleaseForAnEarlierBootDoesNotDetachAFeed` |
| 13 | A read returned a snapshot 2 s after another had replaced it at the same seq. | Concurrent reads shared a large snapshot by its seq. | `TestReadReturnsTheSnapshotThatReplacedOneAtTheSameSeq` |
| 14 | A `DELETE` deleted the document and got 410 (seed 204). | As in 1, but retried at the site's next node. | No case |
| 15 | Behind 3,500 opens, an append got `unavailable` after 8 s. | Its 5 s started after 3 s in the queue of opens. | `TestWaitInOpenQueueCountsTowardRequestTimeout` |
| 16 | A document had no owner for over 6 minutes after a heal, until its clients left (seed 216). | In a handover, the target lost its last entry and another voter its disk. The third waits for the target once in a term, but each signal of the retired owner, from an older term, reset that. | `TestOnlyElectableVoterWaitsOnceForTheTargetOfAMove`. Of 600 simulated variants, 5 missed P5 before and none after. |
| 17 | An append that another client had read got a terminal 410 (seed 218). | Its retry met a later deletion. | It gets `unavailable`. |
| 18 | A Yjs client received an update 130 ms before the sync step 2 that held its predecessors. | A connection got broadcasts before its sync step 1 had arrived. | `TestNoUpdatePrecedesTheFirstSyncStep2` |
| 19 | After a revival, a retried edit's ack named one site, and locations listed one replica. | The split served from its joint configuration, which the single voter commits alone. | `TestRevivedSplitAcknowledgesRetryOnlyWithSecondCopy` |
| 20 | A document that was being restored was read as empty. | It was created before its first part arrived. | It gets `unavailable` from its creation on. |
| 21 | A misspelled parameter did not get the documented 400. | Only an append's names in another case or with another separator are refused. | Documented |
| 22 | For 15 s after a heal, a site polled for edits and had no presence. | The route of a busy document never closed, so it kept the relay that it had chosen during the partition. | `TestBusyRouteLeavesItsRelayAfterAHeal` |
| 23 | In a move from Paris to Sydney, three live sessions were reported as removed for 190 ms (seed 1004). | Their site needed 2.1 s to subscribe at the new owner, and states were kept for 2 s. | They are kept for 3.5 s, which is documented. A slower site still causes this. |
| 24 | A site drained for good after a confirmed cancellation (seed 1002). The later loss of two more of its five sites left too few to revive 81 documents. | Its old disk held the draining flag, and the node overrode the cluster's newer one. | `TestOldDiskDoesNotUndoADrainOrItsCancellation`. That an empty disk ends a drain is documented. |
| 25 | A cancellation was lost if the old disk already agreed with it. | The fix of 24 ignored such a command, and then adopted the earlier one. | `TestCommandThatMatchesAnOldDiskIsKept` |

None of them lost, duplicated or reordered an acknowledged edit, and only 13 and 20 were wrong reads. The second needed
two disk losses at one node in a few seconds, which the simulator did not draw until then.

Findings 12, 13, 15 and 25 came from reading the changes after `a59d49b`, each proved by a failing test. Like 16, they
were regressions from small changes. The large rewrites, of Raft's rules and of the write-ahead log, had no finding.
Findings 19 and 20 appeared in the first two runs after the audit began to cover revivals under load and backups.

By its code, the fix of 24 does not cover a node whose descriptor changes as it starts, for example because the old disk
was from a full node. Its new version is then the highest, and the old flag stays. This was not tested.

P5 depends on CPU. Before findings 7 and 9 were fixed, a power loss of all nodes just after a disk loss took 13.3 s
to recover from with 8 nodes on 6 saturated cores, and 6.7 s with the same seed and free cores.

## Changed tests and measuring rules

A changed fault test must be as strict as before, and someone other than its author must confirm that.

| change | verdict |
|---|---|
| A lookup may bypass a site for 2 s after its return | A delay is right, because routing is lazy. But any node could answer. Tightened to 1.5 s and the next closest site. |
| Removed nodes need only be refused by members | Right: two removed nodes cannot know. But it checked one instant. Tightened to every 10 ms. |
| Yjs differential: a surrogate pair may be divided | Accepted. It applies only out of causal order, at IDs where an input has U+FFFD. |
| Yjs differential: the size is compared after a client's report | Accepted. Content is still compared before it. The size then has no bound, and was up to 22% above Yjs in 400 seeds. |
| The audit requires Yjs order only within a connection | Accepted. The client itself reorders across connections, and completeness is still checked. |
| `7497157`: a simulated connection fails at 64 MiB queued | Accepted. It is the transport's rule, and seed 5087274 then showed a real miss. |
| `TestReconnectIsNotADeparture` types first; the ping-pong scenarios open inside the run | Accepted. An untouched document now moves, and that move still counts. |
| The hung-disk test allows 3 syncs, not 2; the recycled-log and throttle tests went with their features | Accepted. A log segment's end needs a sync. New tests cut the power at every operation, and bound a move's wait. |
| `88fc20f`: a simulated editor leaves a site that answers `site_isolated` | Accepted. Both libraries do. |
| `61fca5f`, `122157c`, `20a3e7a`: cheaper checks and sockets for large audiences | Accepted. Every copy is still compared, and no delay is shorter than the model's. |
| `f0ce8ad`, `620a779`, `bcfa6d0`, `42f0b56`: connections pooled by node, delays timed from the arrival, more processors and fewer collections in a generator | Accepted. They remove costs of the bench, so part of the gain over older figures is not the product's. |
| `b96c59a`: a fault at a handover's target also excuses a failover | Looser, but right: the old owner had already given up its vote. |
| `86590b1`: the observer in `TestUncommittedUpdateIsInvisibleAndOutlivesItsClient` sends sync step 1 | Stricter. It now also requires an empty step 2. |
| `b91e3cb`: four scripted tests replace `TestSeedsThatMissedP5` | Accepted. Each builds its case directly, whereas a seed leaves its case when the schedule changes. |
| `7bea096`: a fault counts the documents on every node of its target | Stricter. Earlier recovery and repair figures counted only a site's first node. The review of `620a779` had missed that. |
| `3cdffcb`: `follow_ms` omits a destination that offline users never reached; viewers open over `open_over`; the generator has only a ballast | Accepted |
| `501e4f9`, `a3d8f33`: `declare_lost` is retried while no node is ready; a failed stop is excused while the disk is full | Accepted. The declaration was silently skipped before, and an exit with a full disk was already excused. |
| `691c9a3`: an expectation on an empty distribution fails | Stricter |
| `820ea16`: the store's crash tests take no image during a `Link` | Accepted. They still take one before every operation that they did. |

No scenario's bound was raised or removed.

## Can the check fail?

Each rule has a planted violation in a unit test. Three faulty builds of the product tested the load and the faults too.

| build | first version of the audit | change | then |
|---|---|---|---|
| Owners answer reads without a quorum | Missed it in 34,755 events. Random reads rarely reach a replaced owner in the 350 ms before it steps down. | Read at the previous owner after the first ack of each epoch. | 8 stale reads |
| The log skips syncs | Found only an unavailable document. No edit had been acknowledged in the 2.5 s before the power loss. | With an odd seed, the power fails 4 s after the other faults. The build also skipped more syncs. | 99 observations of a replaced edit |
| Owners ignore whether they have reached `known_seq`, and backups have a wrong seq in each client window | Found both | None | 14 old pages, 871 wrong acks |

## Wrong guesses

- The first Yjs rule required each author's clocks to arrive in order. That is not promised: a `y-websocket` client sends new
  updates before it resends old ones in sync step 2. The state is now a set of intervals, and order is required within a
  connection. The load stayed the same.
- One run restarted a site that had been declared lost. It correctly answered `site_isolated` for good, and the probes that
  stayed with it failed P5. The rule is unchanged, because a healed site must serve.
- `BIVANE_REPLICAS=5` does not reach the nodes of `bivane dev`, so `--replicas` restarts them with a flag.
- The first runs of the backup rules reported lost client windows. The audit's native requests had read the originals instead of the copies.
- In one run on separate machines no TypeScript client ever connected. Node ignores `SSL_CERT_FILE`.
- A crash before the sync of Pebble's manifest, then a restart and a power loss, seemed able to lose a log segment. A test
  of that sequence passed: Pebble writes a new manifest when it opens.
- One early run with a key rotation did not end in 130 s, and its record was lost. The script sometimes restarted a node
  before its port was free, which left it down beside a wiped site. That is the likely cause. Three runs of the same
  build passed after the script waited.

## The recovery and fencing rules

The first release had split brains and late requests that this audit had missed. It never removed a node or ran two processes of one,
and no request that it had refused could have succeeded later. This check therefore had two parts: a wider audit, and fault sequences
constructed from the rules in `model/recovery` and their code. It ran on `e851609` to `aabe1ae`. Other jobs kept the load average of the
32 cores between 40 and 200, so **every time below is noisy**.

### The promises

| promise | checked by |
|---|---|
| P1 to P5, I6, the client interfaces and backups | The audit's earlier rules. A read with `known_seq` must now be linearizable too. |
| No attempt takes effect after a final answer | New load for `refusal_has_no_effect`, and the rule `snapshot_never_reverts`. Eight kinds of request, each behind a one-way cut, a paused router and a paused gateway. |
| A superseded configuration never answers (I9) | Removals and disk copies from the start of the run. Old disks of all former members after a restore, a deletion and a revival. Old disks after an upgrade. |
| One boot holds a name, whoever connects first | Clones in the audit. Seven sequences, among them two starts of one cleanly stopped disk on different sides of a partition. |
| A planned restart blocks nothing while a site is down | Repeated, alternating, immediate, long and failed restarts, and one with a damaged block. |
| Damage stays local, and a refused start deletes nothing | Flipped bits in the audit. Flipped, zeroed, truncated and deleted files, and damage in two and in all replicas. |
| A deposed owner releases its subscribers | Seven sequences with idle documents. |
| Health is true, and racing commands leave a working cluster | Concurrent removals, drains and `init`, also across a partition. Changes of `replicas` and of addresses. |
| Logging never stops a node | A full device, a full pipe and a read-only descriptor. |

### The audit

On the first release, two rounds of seed 1 now find two refused edits that were applied, and four reads of a snapshot that had been replaced.
Each run below was made once, at scale 0.5, except that seed 1 was started again after a bug in the audit's injector had ended it.
None had a wrong answer or a lost edit.

| seed | commit | cluster | rounds | sites removed | events | slowest edit after a heal | violations |
|---|---|---|---|---|---|---|---|
| 1 | `97018ce` | 8 sites | 3 | 1 | 130,924 | 6.0 s | 2 `no_hang` |
| 2 | `97018ce` | 3 sites | 4 | 0 | 254,902 | 11.9 s | 1 `no_hang`, 282 of the 10 s bound |
| 3 | `97018ce` | 4 sites of 2 nodes | 3 | 1 | 141,473 | 4.6 s | 0 |
| 4 | `a3ae4da` | `shared-domains.csv` | 3 | 2 | 124,045 | 13.9 s | 13 `no_hang`, 74 of the 10 s bound |
| 5 | `a3ae4da` | 6 sites, `--replicas 5` | 3 | 1 | 146,949 | 9.0 s | 5 `no_hang` |
| 6 | `a3ae4da` | 5 sites | 4 | 2 | 234,372 | 4.5 s | 3 `no_hang` |
| 7 | `93ead93` | 8 sites, `--revive` | 3 | 1 | 117,508 | 3.1 s | 0 |
| 8 | `93ead93` | 4 sites | 3 | 0 | 125,089 | 3.2 s | 0 |

The 24 earlier reproductions of these faults ran on `962074a`, and 23 passed. In the other, 5 of 109 conditional appends needed a fourth
attempt while the load average was near 200. Their reservation is timed, and the case passed on `e851609` and on `aabe1ae`.

### New findings

| | symptom | cause | state at `aabe1ae` |
|---|---|---|---|
| 26 | A removed node's operator removes a healthy one. No member learns of that, but the healthy node refuses all clients, also after a restart. | It believed a refusal from a node that it knew to be removed. | Fixed, and checked again |
| 27 | The first release repairs documents in a cut-off region, the cluster is upgraded, and one node gets an old disk. 111 of 200 documents acknowledge a seq twice. | Rule 4 trusts home records that rule 1 has never guarded. | Recovery now [waits](upgrade-barrier.md) until every node has published its stored configurations. |
| 28 | An HTTP client times out at a paused node, repeats the request elsewhere, and gets a terminal error. The paused node later applies the first copy. | A fence covers the attempts of one gateway. | Fixed for small requests. **Open** for an edit of 600 kB. |
| 29 | Appends and moves get no answer in 8 s, although 5 s is promised. | Probably the resubmission after a fence, which starts a new timeout. | **Open** |
| 30 | One flipped bit on each of two nodes, in one block of the catalog, leaves 19 to 28 of 108 documents unavailable until a revival. | Every node has the same documents in a block, and a log does not name its group. | Accepted: it exceeds the fault bound, and status counts it. The erasure of those logs after a week, repaired or not, was removed. |
| 31 | A node returns under its name at another site, and its event loop never ends a turn. | The old site's descriptor routed it to itself. | Fixed, and checked again |
| 32 | On six distant sites, three nodes crash and one returns empty. The last ack takes 7.2, 8.1 and 7.3 s, against 3.2, 3.1 and 3.2 s on the first release. | Not established. Documents now wait for their home shards' recovery. | **Open:** 7.3 s. Seed 4 missed P5 after such faults. |

The miss of seed 2 followed a crash beside an empty disk on three sites. Without the audit's load that took 2.0 to 2.6 s, against 1.6 to 2.1 s
on the first release. It has to be repeated on an idle machine.

### Tests that changed after the first release

This covers the changes up to `cefded3`, and those of `9e048b6` to the simulator's checks, outside the client libraries and Yjs. All others only
follow renamed packages or shared fixtures, or add assertions. No scenario's bound changed, and no planted bug was removed.

| change | verdict |
|---|---|
| A simulated run ends without a verdict when its faults exceed the bound | Looser, but right. CI limits it to 5% of the seeds. With that end turned into a failure, every scripted test still passed. |
| The simulator's durability and I8 checks excuse damaged ranges and unrepaired replicas. I8 accepts a stop token. | Accepted. A resumed replica must still have every vote and ack. |
| After any damage in its catalog, a node may quarantine any replica that it does not hold | Looser than it needs to be: it should require that the damage covers that key. |
| A simulated snapshot must equal one that was sent, no longer the only one of its seq | Stricter. Snapshots now differ, so a late one is visible. |
| The simulator's final read is repeated if its node restarts | Accepted. A superseded boot restarts by itself. |
| `TestMinimumPositionCoversMoveThatCommitsDuringRecovery` expects 4 reports, not 2 | As strict. Rule 3 adds a round. |
| `TestStormIsPacedAtASiteThatHoldsItsReplicas` measures the rate one second later | The first second has lost its lower bound. Accepted: the rate, the upper bound and the deadline remain. |
| The tests of links restart a node from its own disk | As strict. `FuzzFaults` keeps its 300 seeds with empty disks, and adds 300. |
| The two tests of drains and old disks moved to `fabric`; rings must merge in 10 s, not 60 | Stricter |
| `TestCorruptTableStopsTheReadAndLaterStarts` became a test of damaged metadata | Right under rule 12. It also requires unchanged files. |
| A revival ends open sessions; the gateway refuses unknown fields, and has the code `fenced` | As strict, for the new interface |

### Wrong guesses about these rules

- Stop tokens together with clones and disk copies looked like the weakest point. No sequence broke them.
- The first damage to the catalog lost nothing. The running node still had the block in its cache, and copied it from there.
- Two reproductions failed in their set-up, because a killed node still held its ports when its successor started.

## The repeat after those fixes

The second round repeated the failures of the first on `e5952b1`, and then ran everything on `c89ec8f`. Shorter repeats followed later fixes.
Its reviewer also read the code that was new since
`aabe1ae`: the upgrade barrier, the faster recovery, the ranks of failure domains, the fences that clients hold, and the changes to Raft's types.
The load average of the 32 cores was between 10 and 125, so **the times are still noisy**.

### The audit

Each run was made once, at scale 0.5. The first four are the runs of the first round with the most violations.

| seed | commit | cluster | rounds | sites removed | events | slowest edit after a heal | violations |
|---|---|---|---|---|---|---|---|
| 2 | `e5952b1` | 3 sites | 4 | 0 | 237,053 | 2.9 s | 0 |
| 4 | `e5952b1` | `shared-domains.csv` | 3 | 2 | 82,901 | 6.7 s | 0 |
| 5 | `e5952b1` | 6 sites, `--replicas 5` | 3 | 1 | 137,484 | 5.2 s | 0 |
| 6 | `e5952b1` | 5 sites | 4 | 2 | 162,439 | 1.6 s | 0 |
| 9 | `5936067` | 7 sites, `--revive`, TypeScript | 3 | 1 | 119,275 | 1.5 s | 0 |
| 21 | `c89ec8f` | 4 sites of 2 nodes, TypeScript | 3 | 1 | 134,408 | 1.4 s | 0 |
| 22 | `c89ec8f` | 3 sites | 3 | 0 | 134,521 | 1.8 s | 0 |
| 23 | `c89ec8f` | `shared-domains.csv` | 3 | 2 | 105,691 | 6.2 s | 0 |
| 31 | `e9f6b65` | 5 sites, TypeScript | 3 | 1 | 125,275 | 1.7 s | **4** `subscription_continues`, all of one client (finding 35) |
| 32 | `e9f6b65` | `shared-domains.csv` | 3 | 2 | 146,996 | 3.5 s | 0 |
| 41 | `f60f6f6` | 6 sites | 3 | 1 | 97,357 | 2.9 s | 0 |
| 31 | `b1e4d52` | 5 sites, TypeScript | 3 | 1 | 162,460 | 1.8 s | 0, but a seed does not fix the timing that finding 35 needs |

### Constructed sequences

Ten sequences are new. Nine disturb an upgrade: with repeated crashes, a planned stop, an empty disk, a partition, a revival, an omitted `failure_domain`,
a node that has been down since before it, and two nodes lost before or during it. The tenth delays two attempts of a snapshot whose client holds the fence.
The partition's first run ended in its set-up, because the script wrote an invalid fault file.

On `c89ec8f`, 85 of all 88 sequences passed, among them the 24 earlier reproductions. The other three are findings 30 and 33. In each, documents were
unavailable after losses in two failure domains, and all were intact after `bivane revive`. No sequence had a wrong answer or lost an edit.
The 24 passed again on `e9f6b65`, with the three sequences of late requests, and on `f60f6f6`.

| | finding | state |
|---|---|---|
| 27 | An old disk after the upgrade | Fixed. Its three sequences pass. |
| 28 | A paused node applies an abandoned edit of 600 kB | Fixed. An attempt that has already started is excluded only by [the client's rules](../../docs/reference/http.md#requests-without-an-answer). |
| 29 | No answer in 8 s | Fixed. A resubmission keeps its deadline, and no run violated `no_hang`. |
| 30 | Two flipped bits in the catalog | Unchanged. 26 of 108 documents waited for a revival. |
| 32 | Slow recovery beside an empty disk | Improved to 4.4 and 5.1 s, which meets P5. The first release took 3.2 s in the first round, and was not timed again. |
| 33 | New: if a home shard has no majority during the upgrade, every document waits, even one with three live replicas. The error suggested declaring a healthy node lost, although that node held surviving replicas of those shards. | The error now names `bivane revive`. **The wait remains**, and is documented: a node's publication ends only when every shard that it writes to has committed. The first release served those documents. |
| 34 | New: the barrier assumes that some started node knows each node, which only the journal said. | The assumption is in the guarantees. |
| 35 | New: a TypeScript client stopped for good when a site was removed. It had reconnected 0.1 s after that site's node started. A starting node first lists no site in its Hello, and on an empty disk only its own, and both libraries replaced their known sites with that list. A probe confirmed the short lists. The record does not name the client's node, so the rest is inferred. | Since `b1e4d52` the libraries keep the sites that they know. **Open:** the node still sends the short lists, so a client whose first Hello is one of them knows only its seeds. |

### Tests that changed after `cefded3`

| change | verdict |
|---|---|
| A quarantine is excused only if the replica's catalog entry was damaged; the leak check no longer excuses orphaned data | Stricter. The first was the open verdict of the first round. |
| Data of forgotten replicas, and `*.quarantined` files, must be erased after the repair, no longer after a week | Right under the new rule. A new test requires the data to outlast a year without a repair. |
| `TestPresenceIsRateLimitedAndBounded` has a bound of 4 MiB, not 1 | As strict for the new limit. Each state must now be either visible or refused. |
| The test of a resumed node sends two appends, one of 600 kB, instead of a deletion, and its client waits 1 s instead of 0.3 | Accepted. It requires the exact error and an empty document. The shorter wait is no longer tested. |
| The test of a backlog that outlasts a token moved to the conformance suite | Stricter. It runs on both libraries. |
| `796c400`, `8ed00c4`: the I8 check matches a report to its query by node name, and learns the receiver at the delivery | Accepted. It already counted reporters by name, and a report still counts only for a query of that boot which reached its sender. |
| `8ed00c4`: the heal repeats a site's removal until all of its nodes are removed | Accepted. It completes the drawn command, and changes no check. |
| `TestOnlyACatchUpReadWithinAKnownSeqSkipsTheQuorum` | Stricter. It keeps its assertions, and a submitted read must now reach a quorum. |

### Wrong guesses in this round

- A node's own failure domain outranks the routing tables at the upgrade, so omitting it then looked able to give acks from one domain. The node refuses to start.
- The lists of endpoints and of progress now hold values, so a pointer into them could outlive a change of members. The reading found no caller that keeps one.

## Overload, the cache and retained copies

This round covers the changes from `b45131c` to `a9adf6a`. No audit lost or duplicated an edit, or had a stale read. **Findings 40 and 43 are open.**

### The audit

The runs had 3 to 8 sites of one or two nodes, at scales of 0.3 to 3, mostly on virtual machines of 8 cores. They included removals, revivals,
five replicas, the TypeScript library and the new `--overload`. `fab43f6` and `a9adf6a` have the same code.

| commit | runs | without a violation | the others, by seed |
|---|---|---|---|
| `3ce8265` to `40d7920` | 17 | 8 | Finding 37 or 38: 105, 106, 108, 109, 110, 112, 130 and 132. A wrong rule of the audit: 134. |
| `b28eda4` | 11 | 9 | 108: an edit took 44 s after a heal, and 49 requests over 7 s (38). 130: findings 40 and 41. |
| `fab43f6`, `a9adf6a` | 13 | 10 | 104: finding 40. 106: finding 43. 130: findings 40 and 41. |

Seed 108 (`--overload --scale 3`, 4 sites) passed twice on the last code, with at most 7.6 s after a heal. The author's run of it on a busy
machine had 94 violations: 67 slow answers, 12 late subscribers and 15 presence states.

These other checks passed on the first and on the last code:

- The first release's audit ran its own Go and TypeScript libraries against new nodes.
- The first release wrote 150 documents and a backup, and lost power. Both opened with every byte, and retries got their original seqs.
- All nodes lost power eight times, 0.8 to 2.5 s after deletions. No other document was damaged, and no file kept the deleted bytes that were sampled.
- 223 random sequences of 60 steps, 24 of them on the last code, compared one document in the testbed with a model. They mixed outages, old disks, interrupted
  moves, snapshots, restores and revivals. In 103 of them, closed owners were also cut off, replaced and then read.

### Findings

| | finding | state |
|---|---|---|
| 36 | An import of another history kept the control indexes of a retained copy, and deleted acknowledged edits at those indexes. It was found by reading, and reproduced with a restore and four moves. | Fixed. An import still cannot detect a missing command below its sparse index. |
| 37 | The retry of an edit from more than 16 epochs before the snapshot got epoch 0 and no owner. | Fixed. Epochs are kept again. |
| 38 | An idle node with a `memory_mb` of 200 or 256 stored 5 MB of edits, and then refused every read of them. Under load, the cache's minimum also took 38% of the capacity. | Both fixed |
| 39 | After 20,250 anonymous appends, every `bivane doc append` got `client_expired`. So did the next edit of a client that the document still knew. | Fixed |
| 40 | A read is sometimes refused only after 7.5 s, where I10 promises 5 s. One of the two cases on the last code had no overload. | **Open.** The cause is unknown. |
| 41 | The cancellation of a site's drain succeeded, but left one of two nodes draining. The node that took it had just started on an empty disk, and probably knew only itself. Two runs of seed 130 (`--overload`, 4 sites of 2 nodes) ended so. | Reproduced in the testbed. Since `906c636`, which this round did not check, a node refuses drain commands until it has joined. |
| 42 | Once a window without `known_seq` is trimmed, a reused `client_seq` with other bytes gets the first edit's ack instead of `client_seq_reused`. The new bytes are not stored. | Since `e9a6cc9`, which no audit ran on, it gets `already_applied`. The first release's Go library still repeats 8 small edits in such a window. With edits of 300 kB it needs several requests, and its session ends with that error. |
| 43 | A deletion got 204, although it began after another request had been told that the document was deleted. The HTTP API promises 410. The document stayed deleted. | [Fixed](../bugs/deletion-and-creation-answers.md): the tombstone names its request. `TestRepeatedAttemptClaimsNoEffectOfAnotherRequest` covers it. |

### Tests that changed after `b45131c`

The changes that are not listed follow a new interface or rule, and are as strict or stricter.

| change | verdict |
|---|---|
| `TestCreationReplacesAMemberWhoseDiskHangs` was overwritten | It still passed, and is restored. |
| The test of a full Yjs document allows refusals for memory | **Weaker.** Reopening 128 MiB is now refused a few times with the default budget. |
| The bench excuses a failover after a crash until every overlapping fault has ended | Looser than it needs to be: only faults of that document's replicas should count. |
| The I10 monitor allows an answer 6 s, and the audit 7 s | Both are looser than the promised 5 s. The monitor's loads were also reduced while the code failed them. |
| `TestWaitInOpenQueueCountsTowardRequestTimeout` was deleted with that queue | The mailbox's unit tests cover the elapsed time and the expiry, but not the whole path. |
| The TypeScript test of the nearest site allows a repeated search | Weaker. It no longer requires one change of site. |
| Long turns may cause 5 moves, and a closed-loop editor is outvoted by 3 others instead of 2 | Looser, as the new placement rules require |
| The I8 monitor excuses promises after the last acceptance; the fault bound counts every declarer's disk; a damaged forwarding pointer excuses a quarantine; starved nodes may have silent subscribers | Looser, but right |
| The audit's rule `Yjs gapless` accepts the parts of a large update, which arrive last first | The rule was wrong. Swapped updates and a missing part still fail. A second reviewer accepted it. |

### Not checked

This round had no cluster across separate machines, no browser, no torn block on a real disk, and no run of the models or the planted bugs.
Founding terms, relayed moves, merged appends and the mailbox were read and ran under the audit, but had no constructed sequence of their own.

## Release 0.4.0

[The promises](promises.md) were listed anew, and the audit was extended to them. The model that did this also wrote two of the fixes below, the clock's and the broadcasts', and no other model has checked those.

### The final check, on d07d5151

Thirteen audits at scale 0.5 had 2.2 million acks. **None lost, repeated or reordered an edit, or gave a wrong answer. Three missed a time bound** on four cores that the whole test suite shared, at a load average of up to 76.
Those three were repeated on eight cores of an idle host. A seed does not fix the timing, so that does not prove the host to be the cause.

| seed | options | slowest edit after a heal | violations |
|---|---|---|---|
| 501 | `--tokens --archive-interval 3s`, TypeScript in Node | 10.07 s; repeated, 2.0 s | 1 of P5 and 12 answers after 5 s; repeated, none |
| 502 | `--removals 1 --full-disks` | 5.3 s | None |
| 503 | `--upgrade-from` 0.3.0 | 7.4 s; repeated, 3.6 s | 4 answers after 5 s; repeated, none |
| 504 | `--tokens`, 6 sites of 2 nodes | 5.5 s | None |
| 505 | `--revive` | 2.5 s | None |
| 506 | `shared-domains.csv` | 5.5 s | None |
| 507 | As 504, with a build whose thresholds for evictions, mass opens, divided flushes and filters are a few documents | 3.7 s | None |
| 508 | `--tokens --upgrade-from` 0.3.0, 6 sites | 3.4 s | None |
| 509 | `--replicas 5`, 9 sites | 4.3 s | None |
| 306 | `--overload` | 3.9 s; repeated, 2.4 s | 3 answers after 5 s; repeated, none |

Three small fixes followed that commit. Two more audits on e4a8dbad, which has them, had no violation: seed 510 as 504, and 511 with `--full-disks`.

The rolling upgrade from 0.3.0 passed, and so did the README's commands in a fresh clone. Of the reproductions of earlier bugs, which are not in the repository, 132 passed. Nine of them had to be adapted to the required `subject`, to moved pages
or to signed commands. Five of nine measurements of availability found unwritable documents, each in [a documented wait](../../docs/guide/guarantees.md#when-a-document-waits).
An older checker reported 10 refusals after a heal, all of them the single `unavailable` that may [follow a refused append](../../docs/reference/http.md#requests-without-an-answer).

### Findings before that commit

| finding | state |
|---|---|
| [An emulated isolation never ended](../bugs/isolation-during-join-never-ends.md), in seed 306 | Fixed |
| [Edits after a start with a wrong clock had wrong times](../bugs/backdated-edit-after-a-restart.md#the-second-fix) | Fixed |
| [A broadcast arrived twice, or at its sender](hocuspocus.md#broadcasts) | Fixed. It was in one of the six audits with broadcasts before the fix |
| The ack of a retry at a re-elected owner had an empty `stored_at`. The edit was stored | Fixed in 2eba7786 |
| [False failovers on a saturated uplink](../bugs/overload-bounds.md#false-failovers-under-pastes) | A known issue |
| The audit required the result of a large native edit within 5 s, although the protocol promises only `InProgress` | The rule was wrong. It now requires that, and the result by the end of the next recovery timeout |

These attacks found nothing:

- **The store.** Its tests of power losses and erasures passed with every flush divided. Real nodes were killed 26 times during or just after a divided flush, and 9 times came back as 0.3.0. No sampled document differed, and no replica was quarantined.
- **Signatures and joining**, on nodes without the authority's key, from 0.3.0: another authority's key and a node's key, a node that missed the finalization, old disks with unsigned drains, 25 kills of a joining seed, a chain of new seeds, and a revoked node with an empty disk.

### Changed tests

| change | verdict |
|---|---|
| Two tests of stale home shard voters ran only unfinalized | They now also run with a guarded shard, and each form fails without its mechanism. A first guarded form did not, and was replaced |
| The simulator accepted `residency_unsatisfiable` after any removal of a labelled node | Now only for a new document while too few labelled domains remain. 600 labelled seeds passed. Its fault `replica_count` still needs five such domains, so a scripted test covers fewer |
| `TestFlappingLinksAddFewMoves` omits the departures from the slow site | Looser, but right. Arrivals may not rise, which bounds them |
| The bench counts a document as hit by a fault while it is being created beside the target | Looser, but right |
| A simulated gateway sends small messages ahead of a large page | Accepted, as the bytes of a real socket leave in that order. Without it, seed 25 of the test of slow downloads has a late answer |
| The test of a plain session on a slow link sets `accepts_fragments` | As strict for the present libraries. A client without that flag still waits for its download |
| A simulated clone is an archiver if its original is | Accepted. A real clone has its original's configuration |
| A third of the audit's documents have a residency | They move among fewer sites. The others are as before |
