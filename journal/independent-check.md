# The independent check

The simulator, the bench's checker and the client libraries share assumptions with the fabric. So the promises
were checked again from outside, with [`test/audit`](../docs/audit.md): a recorder and checker written from the
documentation alone, by a model that wrote none of the product and fixed none of it.

## Result

The last check ran on the code of commit `5501076`, on one machine and on separate ones.
P1 to P5 held. **It was not clean: [one finding](#open-finding) is open**, which loses nothing.

### On one machine

Its 10 runs had 60 rounds of faults and 3,362,563 events. Counted for each node, the faults were 586 old and 326 empty
disks, 526 power losses, 509 crashes, 136 pauses and 51 graceful restarts, beside 660 partitions and 45 drain requests.
Seeds 501 to 506 were new, and the others had failed on earlier commits. A seed does not fix the timing, so the
evidence for each fix is its regression test.

| seed | cluster | scale | events | slowest edit after a heal | violations |
|---|---|---|---|---|---|
| 501 | 8 sites, `--revive` | 1 | 672,855 | 2.6 s | 0 |
| 502 | 5 sites of 2 nodes, `--revive` | 0.5 | 279,201 | 1.4 s | 0 |
| 503 | `shared-domains.csv` | 0.5 | 171,251 | 7.3 s | 0 |
| 504 | `shared-domains.csv`, 2 nodes a site | 0.5 | 210,315 | 6.0 s | 0 |
| 505 | 3 sites | 0.5 | 260,670 | 2.7 s | 0 |
| 506 | 12 sites | 1 | 525,559 | 3.9 s | 0 |
| 20 | `shared-domains.csv` | 0.4 | 97,572 | 3.7 s | 0 |
| 204 | 6 sites of 2 nodes, `--revive` | 0.5 | 139,805 | 2.7 s | 0 |
| 216 | `shared-domains.csv`, 2 nodes a site | 0.5 | 319,747 | 3.6 s | 0 |
| 218 | 8 sites, `--revive` | 1 | 685,588 | 1.8 s | 0 |

| promise | checked | result |
|---|---|---|
| P1: an ack names two failure domains | 733,329 acks | held |
| P1: an acknowledged edit is in every later read | 153,561 reads and opens, and a final read of 4,989 documents | held |
| P2: one order; each edit once, in its client's order and in real-time order | 7,021,693 observations of edits | held |
| P2: linearizable reads and gapless subscriptions | those reads, and 1,971,685 pages | held |
| P3: one owner for each epoch, and no answer from a replaced one | 2,762,680 responses | held |
| P4: at most 3 forwards for each attempt | 789,043 routes, as the nodes report them | held |
| P5: edits are acknowledged and subscribers current within 10 s of a heal | 68,670 edits, 26,756 checks of subscribers | held, with hundreds of documents |
| Replicas are in different failure domains | 5,288 locations | held |
| A document is created once, `not_found` is linearizable, and a deleted name stays deleted | 1,581, 944 and 11,862 responses | held |
| `expected_seq` is honoured, a refused edit is not applied, and each 409 states a true cause | 706,233 edits, 17,428 refusals | held |
| A snapshot is returned unchanged and is not lost; `limit` and `more` are exact | 15,077 snapshots, 101,183 pages | held |
| Errors have the documented code, status and retry hint | 91,231 errors | held |
| A request is answered within 5 s (checked at 7 s) | 889,662 requests | held |
| Presence reaches the other sessions, and ends with its session | 17,509 pairs of sessions | held |
| Yjs: `synced` has every stored update, each update is stored unchanged, and clients converge | 2,460 syncs, 252,024 spans | held, but see finding 18 |
| The libraries hide every fault, and report each ack and edit once and in order | 85,066 edits in Go, 86,255 in TypeScript | held |
| Replication returns to full, no node exits by itself, and `revive` revives nothing that has a majority | 60 rounds | held |
| After the loss of two sites of an idle cluster, `revive` keeps every edit and restores service | 949 splits in 4 runs | held |

The brief's P5 has no limit on the number of documents. [Guarantees](../docs/guarantees.md) now states one: of tens of
thousands that are written at once on one node, the last wait longer. The audit does not reach that scale.

### On separate machines

Eight 2-core virtual machines each ran a site of two nodes, with HTTPS, tokens and no emulation, in two groups 80 ms apart.
A ninth ran `audit run --seed 601` for 190 s, in four rounds:

1. A pause, a power loss, an old disk, and two sites cut off.
2. An empty disk, a disk at 10 operations a second, a one-way partition, and a power loss of all machines.
3. A rotation of the token key, the authority and every certificate, with a power loss; 15% packet loss; the groups cut apart.
4. A site cut off for 32 s, a power loss of one group, a disk from the first round, and a power loss of all machines.

Of 481,719 events, one broke a rule (finding 18). All 97,322 acks were kept, and the slowest edit after a heal took 2.8 s.
Replication was full after each round. The old token got 401 after the rotation, and neither library reported an error.

### Other checks

These were checked up to commit `24c45cf`, with scripts that are not in the repository, and were not repeated.

| promise | result |
|---|---|
| HTTP statuses, malformed numbers, document IDs, the 4 MiB limit, the 256-edit window, origins and `Host` | As documented. A URL with a broken escape gets a plain-text 400 from Go's server. |
| Native and Yjs limits, close codes, token expiry and refresh | As documented |
| 11 kinds of token on 18 endpoints | As documented |
| A cut-off region keeps editing its closed documents | 40 of 40, through other sites of the region |
| A distant conditional append succeeds at the third attempt | 8 of 8 |
| A full disk causes a failover, and the node returns by itself | No edit lost |
| Deletion erases the bytes from every node's files | From 7 files to 0 in 6 s |
| The commands; `dev` stops its nodes and keeps its documents; the 128 MiB limit | As documented |
| No open port without token keys, no token in a log, and a removed site is refused | As documented |
| `replicas = 5`, with HTTPS and faults from outside (`audit run`) | 29,217 events, no violation, slowest edit 8.3 s |

Not audited: latency and scale, backup and restore, `known_seq`, a revival under load, and the TypeScript library in a browser.

## Open finding

| | symptom | cause | proposed fix |
|---|---|---|---|
| 18 | A Yjs client received an update 130 ms before the sync step 2 that held its predecessors. Yjs buffers such an update, and the client converged. | A connection gets broadcasts once its open has completed, even if its sync step 1 has not arrived. The code shows this; that step 1 was late in this run is inferred. | Broadcast updates only after the first step 2. `TestUncommittedUpdateIsInvisibleAndOutlivesItsClient` then fails, because its client sends no step 1. |

## Fixed findings

Each was fixed in the product, or for the fourth in the documentation, and then checked again.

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

None of them lost, duplicated or reordered an acknowledged edit, and only 13 was a stale read. The second needed
two disk losses at one node in a few seconds, which the simulator did not draw until then.

Findings 12, 13 and 15 came from reading the changes after `a59d49b`, each proved by a failing test. Like 16, they
were regressions from small changes. The large rewrites, of Raft's rules and of the write-ahead log, had no finding.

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

No scenario's bound was raised or removed.

## Can the check fail?

Each rule has a planted violation in a unit test. Two faulty builds of the product tested the load and the faults too.

| build | first version of the audit | change | then |
|---|---|---|---|
| Owners answer reads without a quorum | Missed it in 34,755 events. Random reads rarely reach a replaced owner in the 350 ms before it steps down. | Read at the previous owner after the first ack of each epoch. | 8 stale reads |
| The log skips syncs | Found only an unavailable document. No edit had been acknowledged in the 2.5 s before the power loss. | With an odd seed, the power fails 4 s after the other faults. The build also skipped more syncs. | 99 observations of a replaced edit |

## Wrong guesses

- The first Yjs rule required each author's clocks to arrive in order. That is not promised: a `y-websocket` client sends new
  updates before it resends old ones in sync step 2. The state is now a set of intervals, and order is required within a
  connection. The load stayed the same.
- One run restarted a site that had been declared lost. It correctly answered `site_isolated` for good, and the probes that
  stayed with it failed P5. The rule is unchanged, because a healed site must serve.
- `BIVANE_REPLICAS=5` does not reach the nodes of `bivane dev`, so five replicas were checked on a deployed cluster.
- A crash before the sync of Pebble's manifest, then a restart and a power loss, seemed able to lose a log segment. A test
  of that sequence passed: Pebble writes a new manifest when it opens.
- One early run with a key rotation did not end in 130 s, and its record was lost. The script sometimes restarted a node
  before its port was free, which left it down beside a wiped site. That is the likely cause. Three runs of the same
  build passed after the script waited.
