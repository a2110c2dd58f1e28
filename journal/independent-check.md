# The independent check

The simulator, the bench's checker and the client libraries share assumptions with the fabric. So the promises
were checked again from outside, with [`test/audit`](../docs/audit.md): a recorder and checker written from the
documentation alone, by a model that wrote none of the product and fixed none of it.

## Result

The last check ran on commit `24c45cf`, on one machine. P1 to P5 held. **It was not clean: [two findings](#open-findings) are open.**

Its 10 runs had 40 rounds of faults and 1,251,991 events. Counted for each node, the faults were 283 old and 184 empty
disks, 279 power losses, 227 crashes, 74 pauses and 29 graceful restarts, beside 404 partitions and 20 drain requests.
Seeds 101 to 104 were new, and the others had failed on earlier commits.

| seed | cluster | scale | events | slowest edit after a heal | violations |
|---|---|---|---|---|---|
| 101 | 8 sites | 1 | 269,330 | 2.6 s | 0 |
| 102 | 5 sites of 2 nodes | 0.5 | 104,237 | 2.3 s | 0 |
| 103 | `shared-domains.csv` | 0.5 | 106,250 | 5.0 s | 0 |
| 104 | 3 sites | 0.5 | 159,188 | 1.5 s | 0 |
| 3 | 8 sites | 0.5 | 81,271 | 2.5 s | 0 |
| 5 | 8 sites | 0.5 | 153,888 | 2.1 s | 0 |
| 8 | `shared-domains.csv` | 0.4 | 76,896 | 5.8 s | 0 |
| 14 | 4 sites of 2 nodes | 0.4 | 115,758 | 2.5 s | 0 |
| 16 | `shared-domains.csv` | 0.4 | 92,680 | 4.0 s | 0 |
| 20 | `shared-domains.csv` | 0.4 | 92,493 | 4.9 s | 2 (finding 11) |

| promise | checked | result |
|---|---|---|
| P1: an ack names two failure domains | 310,214 acks | held |
| P1: an acknowledged edit is in every later read | 76,404 reads and opens, and a final read of 3,205 documents | held |
| P2: one order; each edit once, in its client's order and in real-time order | 2,308,124 observations of edits | held |
| P2: linearizable reads and gapless subscriptions | those reads, and 612,171 pages | held |
| P3: one owner for each epoch, and no answer from a replaced one | 950,505 responses | held |
| P4: at most 3 forwards for each attempt | 337,346 routes, as the nodes report them | held |
| P5: edits are acknowledged and subscribers current within 10 s of a heal | 25,491 edits, 14,020 checks of subscribers | held |
| Replicas are in different failure domains | 2,662 locations | held |
| A document is created once, `not_found` is linearizable, and a deleted name stays deleted | 686, 437 and 3,924 responses | held |
| `expected_seq` is honoured, a refused edit is not applied, and each 409 states a true cause | 295,667 edits, 8,570 refusals | held |
| A snapshot is returned unchanged and is not lost; `limit` and `more` are exact | 7,252 snapshots, 50,946 pages | held |
| Errors have the documented code, status and retry hint | 41,295 errors | held |
| A request is answered within 5 s (checked at 7 s) | 481,837 requests | no case in these runs, but **finding 10 is not fixed** |
| Presence reaches the other sessions, and ends with its session | 5,149 pairs of sessions | **2 violations** |
| Yjs: `synced` has every stored update, each update is stored unchanged, and clients converge | 1,030 syncs, 116,931 spans | held |
| Replication returns to full, and no node exits by itself | 40 rounds | held |

These were checked with scripts that are not in the repository, the last three rows only on earlier commits.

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

Not checked here: separate machines, latency and scale, the client libraries, `revive`, and the rotation of keys.

## Open findings

Neither loses an edit or returns a wrong one. Each appeared in one of two runs of seed 20. Their causes come from
reading the code against the record, without a reproduction of their own.

| | symptom | cause | proposed fix |
|---|---|---|---|
| 10 | A session's appends got `unavailable` after up to 10 s. | An append that gets a gap just before its timeout is sent again with a new 5 s, although its predecessor has failed. | Fail it with its predecessor's error. |
| 11 | After a link failure, Sydney and Paris did not see each other's presence for 13 s, until the next fault. Edits reached Sydney in batches. | A detached feed answers a push by closing its subscription, and subscribes again after 200 ms. With a longer RTT, the release arrives during that read and voids it. The owner's next push repeats the cycle. | Give a release the version of its subscription, and ignore an older one. |

Both were then reproduced in simulated time and fixed (`1dc70e4`). For 10, a deferred append keeps its own deadline instead,
which also covers a predecessor that succeeds late.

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

None of them lost, duplicated or reordered an acknowledged edit, or returned a stale read. The second needed
two disk losses at one node in a few seconds, which the simulator did not draw until then.

P5 depends on CPU. Before findings 7 and 9 were fixed, a power loss of all nodes just after a disk loss took 13.3 s
to recover from with 8 nodes on 6 saturated cores, and 6.7 s with the same seed and free cores.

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
